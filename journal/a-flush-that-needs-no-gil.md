# A flush that needs no GIL

**Problem.** A survivor is killed a second after a fault, and another thread flushes its files first. If one native call kept the GIL for that time, [they stayed empty](a-long-command-lost-its-buffers.md).

| Option | Outcome |
|---|---|
| Stop the thread that has the GIL, and run Python in its place | Tried earlier: 33 crashes and 10 wrong values in 300 runs. A fork at that point has the same half-changed heap, so it was not built. |
| No buffers | A short write takes 1.1 to 1.4 µs on a local disk, in place of 0.05 to 0.08. |
| A trial: a signal's handler reads the text layer's and the buffer's private fields, and writes them out | It had kept 60 of 60 files. On 3.11 to 3.14, it wrote to the wrong place in 40 of 40 files that had been read first. When the native call was itself writing, it gave wrong bytes in 14 of 400 runs on 3.14, and in none of 1,200 on the others. |
| **A native thread takes the buffer's own lock** | Built. |

The trial's first fault is a missing seek. Its second was not traced, since no check could make it sound: a signal can land anywhere, and a text file's pending pieces have no lock that would show it.
But a buffered file has one, since Python itself writes it out with the GIL released. It is a public kind of lock, which any thread may take.
So a text file on disk gets `write_through`, and keeps nothing back. From the heartbeat, a thread then locks each buffer, writes it, and flushes C's streams. That begins 0.5 to 0.75 s before the kill, and repeats with each beat.

**What is private.** The layout of one structure, which is the same from 3.11 to 3.14. A type whose dictionary is elsewhere, or a file whose fields do not match its arguments, is left alone.
A file is forgotten before it is freed. Its descriptor must still lead to the same inode, since a program may have closed it and reused the number.

**A mistake.** The first version did what Python's own flush does: seek, write, and move the file's positions. A test made random writes, reads, seeks and `tell`s against a model, while a thread flushed without pause.
No file's bytes were wrong, but `tell` was, for about 200 files on each Python. It takes no lock. A survivor that finished a zip file in its last second could have stored a wrong offset.
The flush now uses `pwrite` and changes nothing, so Python may later write the same bytes again. 0.8.0's flush from another Python thread had the same race, by reading, so that thread now leaves plain files alone.

| That test, after the change | Operations | Flushes beside them | Wrong bytes | A wrong `tell`, other than in append mode |
|---|---|---|---|---|
| 3.11.7, 3.12.1, 3.13.0 and 3.14.8 | 3.2 million | 92,000 | 0 | 0 |

**A second mistake.** Python runs signal handlers while it writes a buffer out, and refuses their writes to that buffer. A text file's own layer had hidden that from a handler that did not flush.
With `write_through`, such a handler raised. It now waits until the write has returned, so one that flushes, as `logging` does, works too.

**What is left.** In append mode the bytes must not be written twice, so the positions move, and a `tell` in those microseconds can be wrong. So it can beside any thread's `flush`.
What a compressor or a subclass keeps in its own Python code needs the GIL, as do pipes.

**Cost.** A short write to a text file on a worker takes 0.07 to 0.15 µs in place of 0.04 to 0.09. Opening a file for writing makes one more system call.

## What no runtime can see: exit handlers

A command is half way through `for layer in layers: update(layer)` when its second ends. One program's exit handler closes a log, and another's saves the layers. Each is a function that writes to a file.
Running it keeps the first's log, and writes half a step over the second's good save. [That was tried](a-busy-survivor-lost-its-files.md), and tore 8 saves in 10. Waiting for the command has no bound.
Closing only the compressed files fails in the same way: a log of whole records needs its end, and a table that is half written must not look whole.
Under torchrun, SIGTERM ends such a survivor with no exit handlers and no flush. An MPI launcher kills it too.

**Tests.** tests/host/test_last_writes.py.
