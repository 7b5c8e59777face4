# One thread reads for all sessions

**Problem.** With 32 replicas a controller carried a quarter to a half of its rate with one. Each session had its own thread for I/O, so each reply woke a thread that had to take the GIL, and then a second one, which woke the event loop.
A request, written with `use`, `step`, a depth and `aio`, made 184 Python calls.

**Decision.**

- All generations are *tenants* of one loop (`io_thread.py`). Their timers share wake-ups, and make way for input every 0.2 ms.
- A step that has only plain calls is one native call, which also frees dropped results and numbers its refs. So is a fetch, and it skips an empty line.
- An await has no `concurrent.futures.Future`. The reader wakes the event loop once for all the results that have come. A plain value for a thread is settled by the reader too, unless it has a callback.
- A line's threads sleep until they have work. They woke four times a second.

## What sharing would have broken

| Danger | What was done |
|---|---|
| A signal handler interrupts a thread that holds one session's lock, and closes another. Or a finalizer blocks on the shared thread. Every session would wait for ever, or lose its lease. | With two tenants or more, a second thread looks every 0.125 s. If it sees one action twice, it takes over all the other tenants. The blocked one rejoins when its thread comes back. |
| `close` slept for up to 50 ms under the results' lock, until the store's grant had lapsed. | It now sleeps first. The cause is noted before that, so the store's verdict on the stopped heartbeat cannot take its place. |
| Beside busy threads, each short read or write costs a wait for the GIL. One thread would pay for 32 sessions' reports in turn. | That thread keeps the GIL for them, and late timers make no way for input. With 32 replicas and 32 busy threads on one core, no session ended in 14 s, and the slowest request took 2.1 s. |

## Not done

- **Lines on the shared thread.** Numbering a waiting command can block on a full window, and must then tell the monitor who holds it up. Threads that start on demand cannot start during Python's exit, when waiting commands must still run.
- **The other threads of a session:** callbacks, output, leases, the owner and the heartbeat. The first runs the program's code, and the last two must work while others are blocked.
- Large values of several sessions are now read by one thread. That was not timed.
