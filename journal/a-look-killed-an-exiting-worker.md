# Looking at a stack killed a worker that was exiting

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** `oarlock status --stack` during a `close` killed workers that were in C's exit handlers, and a native library's file stayed empty.
- **Cause.** Python's teardown removes `faulthandler`'s handler and restores the signal's earlier action, which was to kill.
- **Fix.** A worker ignores the signal before it installs the handler, so that is the action which comes back.
- **Test.** `test_a_look_after_pythons_teardown_is_survived` in tests/health/test_stacks.py.
