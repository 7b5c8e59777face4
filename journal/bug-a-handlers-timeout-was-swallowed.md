# A signal handler's `TimeoutError` was swallowed

**Found by** an independent check of the controller's threads, run by a model.

**How it showed.** A `SIGALRM` time limit around store calls never reached the caller in 289 of 1,000 tries.

**Cause.** `TimeoutError` is an `OSError`. When the handler ran inside a read, a write or a dial, its error was taken for a broken connection, and the call was retried.

**Fix.** Only an error with an `errno` is the system's. Any other passes through as Ctrl-C does, in every read, write and dial.

**Test.** `test_a_signal_handlers_timeout_reaches_the_caller`, in tests/store/test_store_writes_last.py.
