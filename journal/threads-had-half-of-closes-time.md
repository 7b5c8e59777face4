# A worker's threads had half of `close`'s time

**Found by.** An independent check of commands, run by a model.

**How it showed.** A thread that needed 5 s to write a checkpoint was abandoned after 3.5 of the 7 s, and the worker exited with
status 0.

**Cause.** The exit kept half of its time for `atexit` functions and finalizers, and gave streams a quarter. It also counted from
when it noticed the end.

**Fix.** Streams and threads share one deadline, 1 s before the relay's kill. A worker that leaves a thread exits with status 75,
for which `close` raises.

**Test.** `test_a_thread_may_use_all_but_a_second_of_closes_time` in tests/host/test_exit_time.py.
