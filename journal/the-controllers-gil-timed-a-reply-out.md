# The controller's GIL got a replying worker called stuck

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** The controller held its GIL for longer than `command_timeout_s` while a 20 MB value was on its way to it. The session ended with `WorkerStuck`: "waiting for a reply".
- **Cause.** The monitor excused the controller's holds only for idle workers. One that could not write its reply was charged, and so were those that waited for it in their next sum.
- **Fix.** A hold is also excused for a command that waits for the controller to read, for other workers, or for another stream. A worker that waits for none of these, or whose own GIL is held, is charged as before,
  and cycles and silent links have clocks of their own.
- **Tests.** The last two in tests/health/test_command_timeout.py.
