# A failed async command kept its arguments

- **Found by** an independent check of the record of clients' requests, run by a model.
- **How it showed.** After 30 failed commands with a 40 MB argument each, and with every `Ref` dropped, a worker still held 19 of them.
- **Cause.** The error's traceback held the frame that ran the loop, which held the task, which held the error. Only the collector frees such a cycle.
- **Fix.** That frame lets go of the task before it raises.
- **Test.** `test_a_failed_async_command_does_not_keep_its_arguments` in tests/commands/test_async_failures.py.
