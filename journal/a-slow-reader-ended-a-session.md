# A slow reader of output ended a healthy session

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** With the controller's output read at 100 KB/s, a rank that logged 20 KB a step ended with `WorkerStuck` once 16 MiB were behind. With no reader at all, the session lived.
- **Cause.** A relay that was held back read no pipe until its whole backlog had drained. So one `print` waited for megabytes.
- **Fix.** The controller tells each relay, four times a second, how much its reader has taken. A relay that is held back reads about that much from its workers, a page from each in turn. The amount
  shrinks as its backlog nears 16 MiB, so hosts and sessions that share the reader settle at their shares.
- **A fix that failed.** Spooling to disk for a slow reader too. An independent check of it, run by a model, showed that it filled the temporary folder, and that a slow reader who then paused for 2.5 s
  lost output, since the spool was already full. It also only put the error off until 1 GiB.
- **A slip in the second.** Those reads could empty the backlog while the relay stayed paused, and it then ignored the controller's signs of life, took it for stalled, and spooled.
- **Left.** A command that prints more than the reader, or the link, takes within the stall limit is still called stuck. Excusing that wait would also excuse a worker that loops for ever around a `print`.
- **Tests.** `test_a_slow_reader_gets_no_worker_called_stuck` and the two after it, in tests/host/test_output.py. The expected failure is `test_a_command_may_print_more_than_a_slow_reader_takes_within_the_stall_limit`.
