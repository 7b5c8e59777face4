# A worker in a long command lost its buffered files after a fault

**Found by.** The project's own notes on a worker's exit, read by a model.

**How it showed.** A worker has 1 s to exit after a fault. One that was computing never noticed, and was killed with what it had
written still in its buffers.

**Cause.** Only the main thread flushed, once it had left its command.

**Fix.** Half a second before the kill, another thread flushes every file, also those that a command's `gc.freeze` has hidden. Its `atexit` functions and
finalizers are still lost.

**Tests.** `test_a_worker_that_computes_through_a_fault_keeps_what_it_wrote` and the one after it, in tests/host/test_exit_time.py.
tests/host/test_open_scripts.py has what is left.

## An attempt that was undone

A signal raised the ending in the command half a second after the fault, unless it had had the error. If it did not leave, another thread ran the exit
handlers. That saved gzip trailers and ran handlers. But an independent check, run by a model, showed that it lost data which had been kept before:

| What happened | After a second try |
|---|---|
| The flush came after an exit handler that never returned. | Mended, by flushing first. |
| A save that gloo's error had set off was cut short. | Mended inside an `except` block, but not after one. |
| A handler ran on the other thread, could not commit to SQLite there, and was not run again. | Only rarer. |
| A step that would have finished in its second was interrupted, and the handler saved half of it. | Not mended. |

The last is worse than the bug, since a torn save can replace a good one. Interrupting only after the whole second was not built. It would lengthen the promised
time to the kill, and a longer step would still be saved torn. A native call that keeps the GIL lets no handler run in any design.

Under a tracer, Python 3.11 spins at a function's first instruction while the main thread's signal is pending. That was first taken for a slow flush.
