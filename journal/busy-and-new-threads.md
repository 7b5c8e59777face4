# `busy` did not cover a thread that was new

## The problem

While one stream keeps the GIL inside `busy`, the relay excuses another stream if its threads keep waking to ask for the GIL. It reads their ids from the status table.
An independent check of 0.8.0 started and joined a thread for each small job, and a healthy session ended with `WorkerStuck`.

The script's name blamed the start. Reading the code gave four gaps:

| The command waits for | Why the relay missed it | Now |
|---|---|---|
| A thread inside `Thread.start` | It has no id until it has had the GIL. | The table shows that one is starting, which can only be a wait for the GIL. |
| Its second thread | The C library reuses an id at once, so it passed for the first, and the table kept a dead thread. | Helpers are known by the kernel's ids. |
| A thread that is exiting | It had left `threading`'s list. | `join` takes the id from the thread itself. |
| The thread that closes `asyncio.run`'s pool | The loop awaits a future, and joins it only later. | It is noted as it starts. |

## Options

- **Count every thread that a command starts.** It is the shortest, but a daemon that only keeps watch would hide a hang for as long as another stream is in `busy`. A test already forbids that.
- **Add a mark before the start, and remove it after.** A helper may become known while it is inside `start`, and a late mark would then stay for the whole command. So the mark is worked out from one set, `starters`, each time that the table is written, and each writer looks again afterwards.

The test holds a thread at each of those points, and does not rely on a race. The cost is two writes of the table for each thread that a command starts. It was not timed.
