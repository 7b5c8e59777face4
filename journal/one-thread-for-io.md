# One thread reads for all sessions

**Problem.** With 32 replicas a controller carried a quarter to a half of its rate with one. Each session had its own thread for I/O, so each reply woke a thread that had to take the GIL, and then a second one, which woke the event loop.
A request, written with `use`, `step`, a depth and `aio`, made 184 Python calls.

**Decision.**

- All generations are *tenants* of one loop (`io_thread.py`). Their timers share wake-ups, and make way for input every 0.2 ms.
- A step that has only plain calls is one native call, which also frees dropped results and numbers its refs. So is a fetch, and it skips an empty line.
- An await has no `concurrent.futures.Future`. The reader wakes the event loop once for all the results that have come. A plain value for a thread is settled by the reader too, unless it has a callback.
- A line's threads sleep until they have work. They woke four times a second.

## Figures

`oarlock bench requests --duration 1.5`, in requests a second from tasks, on 32 cores of a busy host. Each has three alternating runs.

| | 1 replica | 32 replicas |
|---|---|---|
| Before whole steps | 1,460 to 1,740 | 540 to 620 |
| Now | 5,490 to 7,030 | 2,740 to 3,640 |
| Now, with a thread for each session | | 2,250 to 3,270 |
| Now, with steps numbered by the general path | | 2,170 to 2,740 |
| Now, with awaits through a `Fetch` | | 2,030 to 2,240 |
| With a depth of 2, before | 960 to 1,040 | 580 to 710 |
| With a depth of 2, now | 1,080 to 1,490 | 2,920 to 4,210 |

On a quiet host, one replica went from 1,770 to 1,900 up to 5,180 to 7,170, and 32 from 760 to 840 up to 3,800 to 3,920. Their p99 fell from 160 ms to between 27 and 50.
From threads, on the busy host, 32 replicas went from 590 to 850 up to 1,710 to 2,480. The gain over the first row includes other changes of the same day, to links, relays and `use`.
So the target of 10,000 is missed, and 32 replicas carry half of one's rate, not 80%. The shared thread was the smallest of the three gains, which was not our guess.

- A request still makes 88 Python calls on its own thread, 19 of them in `use` and 8 in asyncio, and about 15 on the reader's. With 32 replicas, 70% of that thread's time is the interpreter and 15% the write.
- With one replica, many requests share a write and a read. With 32, each has its own. The sessions' heartbeats, leases, output and supervision also take 0.12 to 0.18 of a core, and most of that needs the GIL.
- A step that has to wait in a line makes about 440 calls, which is why one replica with a depth of 2 has gained little. The next step is to make it one entry, and number it on the reader's thread.

## What sharing would have broken

| Danger | What was done |
|---|---|
| A signal handler interrupts a thread that holds one session's lock, and closes another. Or a finalizer blocks on the shared thread. Every session would wait for ever, or lose its lease. | With two tenants or more, a second thread looks every 0.125 s. If it sees one action twice, it takes over all the other tenants. The blocked one rejoins when its thread comes back. |
| `close` slept for up to 50 ms under the results' lock, until the store's grant had lapsed. | It now sleeps first. The cause is noted before that, so the store's verdict on the stopped heartbeat cannot take its place. |
| Beside busy threads, each short read or write costs a wait for the GIL. One thread would pay for 32 sessions' reports in turn. | That thread keeps the GIL for them, and late timers make no way for input. With 32 replicas and 32 busy threads on one core, no session ended in 14 s, and the slowest request took 2.1 s. |
| That was not enough. A check froze the host of 40 sessions beside four busy threads. The last error came after 7.7 to 10.3 s, against 6.1 with a thread each, and four healthy sessions stalled for up to 2.8 s. An ending gave up the GIL five times, and one thread gets only a fifth of it there. | Those calls keep the GIL too. A loop whose timer is 62 ms late twice in a row gives half of its tenants to a new thread. The last error then came after 6.0 s, and the worst stall was 0.36 s. With 32 sessions and 8 threads they were 6.7 and 1.0 s, but 9.2 and 2.5 s beside a test of 512 workers on the same 4 cores. Loops never merge again. |

## Not done

- **Lines on the shared thread.** Numbering a waiting command can block on a full window, and must then tell the monitor who holds it up. Threads that start on demand cannot start during Python's exit, when waiting commands must still run.
- **The other threads of a session:** callbacks, output, leases, the owner and the heartbeat. The first runs the program's code, and the last two must work while others are blocked.
- Large values of several sessions are now read by one thread. That was not timed.
