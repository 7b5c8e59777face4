# A worker in a long command lost its buffered files after a fault

**Found by.** The project's own notes on a worker's exit, read by a model.

**How it showed.** A worker has 1 s to exit after a fault. One that was computing never noticed, and was killed with what it had
written still in its buffers.

**Cause.** Only the main thread flushed, once it had left its command.

**Fix.** Half a second before the kill, another thread flushes every file. A signal then raises the ending in the command, so its `with` blocks close and
the worker exits as usual. If the command has not left a quarter of a second later, that thread runs the `atexit` functions.

A command that has had the ending, or is handling any error, is not interrupted, since it may be saving. Its files are only flushed.

**The price.** Any other command that would have finished in the second half of that second is now cut off. And if a native call returns in the last quarter,
handlers that need the main thread have already run without it.

**Mistakes in the second fix,** found by an independent check, run by a model. It left the flush to the exit, behind handlers that never returned. It
interrupted a save that gloo's error had set off. And it ran no handlers if the command swallowed the error, or waited for a pool as it unwound.

**Not kept.** The first fix only flushed, and lost exit handlers and gzip trailers. Always running the handlers on another thread was not built: they
would see state that is changing, and could not close a SQLite connection.

**A wrong guess.** Under a tracer the handlers beside a native call were often lost, and a slow flush was suspected. In fact Python 3.11 spins at a
traced function's first instruction while another thread's signal is pending, until that thread gives up the GIL once. So it sleeps, and waits for no event.

**No fix is possible** for a native call that keeps the GIL for the whole second, since no Python can run. `restart()` kills at once, by design.

**Tests.** `test_a_worker_that_computes_through_a_fault_keeps_what_it_wrote` and those that use `run_through_a_fault`, in tests/host/test_exit_time.py.
