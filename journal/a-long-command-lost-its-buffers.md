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

## The search for files took longer than the second

An independent check of a record of requests, run by a model, found the files empty on survivors with 3 million objects, and on 32 that had imported PyTorch on 6 cores.
Files were found by a loop over the collector's objects, which shared the GIL with the command, and none was flushed until it ended.

A worker now notes each buffered file as it is made, by wrapping the slot behind the three classes' `__init__`, so a flush costs the same on any heap. A faster search would only have moved
the limit, and a wrapper around `open` would miss the modules that have kept the original, and files that are made without it.

Two more losses were of the same kind, in that something slow came before the flush. A full pipe held up the files behind it, so those on disk now go first. An exit handler that outlasted
the second left all unflushed, so after a fault those on disk are also flushed before the handlers. A `close` with more time does not do that, since a daemon thread may be writing until a handler stops it.

The three tests follow the two above.

## A native call that keeps the GIL

This was open until [a flush needed no GIL](a-flush-that-needs-no-gil.md).

The same kind of check found the files empty on a survivor that was in `sum(range(10**10))`. Python's buffers can be flushed only with the GIL. Two ways round that were tried as prototypes.

| Attempt | Outcome |
|---|---|
| Just before the kill, a signal stops the thread that has the GIL for good, and releases the GIL for it. | In plain Python it saved the file in all 300 runs of `sum`. Inside `json`'s parser, 33 of 300 crashed, and in 10 more another thread went on with **wrong values**, probably because the allocator had been stopped halfway. |
| Flush the files on disk after each command. | A flush waited 3.8 s for another thread's write of 2 GB, so a save in the background would stall every step. With 100 open files it took 390 µs, even with nothing to write. |

Flushing only the files that the command's own thread has written was not built. It needs a hook in every `write`, turns each command that logs into a write to the disk, and still misses what the
last command wrote. tests/host/test_open_scripts.py has the expected failure.
