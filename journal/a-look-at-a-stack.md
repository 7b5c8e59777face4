# Looking at a stack killed the worker

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** `oarlock status SESSION --stack 0` killed a worker that ran Python on a second stream, with SIGSEGV. A `WorkerStuck` for such a stream
  had a broken stack, or none.
- **Cause.** The signal's handler ran on the main thread, and walked the frames of all threads while they changed.
- **Fix.** Each stream's own thread gets the signal, and writes only its own stack. Other threads' stacks are no longer shown.
- **That was not enough.** A thread that dumped only itself still crashed after 3,051, 7,941 and 8,256 signals on Python 3.11.7, since a signal can land while
  a frame is being linked. So native/stacks.c catches a fault inside the dump, which then ends early.
- **Left open.** The signal cuts a native `sleep` short, since the kernel never restarts one after a handler. Reading the frames from outside would need the right to trace the worker, and each Python's layout. `test_a_look_cuts_no_native_sleep_short` is an expected failure.
- **Tests.** tests/health/test_stacks.py.
