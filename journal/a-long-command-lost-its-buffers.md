# A worker in a long command lost its buffered files after a fault

**Found by.** The project's own notes on a worker's exit, read by a model.

**How it showed.** A worker has 1 s to exit after a fault. One that was computing never noticed, and was killed with what it had
written still in its buffers.

**Cause.** Only the main thread flushed, once it had left its command.

**Fix.** Half a second before the kill, another thread flushes every file. Its `atexit` functions and finalizers are still lost,
as they are at `restart()`, which kills at once.

**Not kept.** Raising an error in the command was not built. It would cut off a save that could have finished in time.

**Test.** `test_a_worker_that_computes_through_a_fault_keeps_what_it_wrote` in tests/host/test_exit_time.py.
tests/host/test_open_scripts.py has what is left.
