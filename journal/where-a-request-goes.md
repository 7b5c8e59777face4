# Where a request goes

**Problem.** [One controller](requests-at-32-replicas.md) carries about 6,000 requests a second with 32 replicas. The target is 10,000, and 80% of its rate with one. **Both are still missed, and nothing on that path was changed.**

## The measurement

[where-a-request-goes.patch](where-a-request-goes.patch), for 5a7920ad, runs the tasks of `oarlock bench requests`, and sends them to only some of the replicas. It had 8 hosts of 3 cores with TLS, and 8 cores for the controller, on a quiet EPYC with Python 3.11.
These are medians of six runs of 1 s, with each thread's CPU in µs for a request.

| Replicas that get requests | A second | Event loop | I/O | All others | Parcels, with no GIL |
|---|---|---|---|---|---|
| 1, alone | 11,150 (9,060 to 12,420) | 79 | 10 | 2 | 27 |
| 1 of 32 | 8,760 (7,650 to 9,830) | 90 | 17 | 12 | 27 |
| 4 of 32 | 7,740 (7,000 to 9,090) | 99 | 20 | 13 | 32 |
| 16 of 32 | 6,900 (6,510 to 8,140) | 107 | 28 | 14 | 38 |
| 32 | 5,920 (5,230 to 6,740) | 118 | 40 | 18 | 46 |
| 32, later in the same runs | 5,670 (4,840 to 6,340) | 125 | 40 | 19 | 47 |

**What stands in the way is the GIL.** The event loop, I/O and the others add up to about the time of a request, so it is hardly ever free. The target allows 100 µs for all three, and the event loop alone takes 118.

- **Idle replicas already cost the 80%.** With 31 of them, the one that serves carries 79% of its lone rate. Each session reports, renews and judges, and its supervisor reviews it 20 times a second. Why the event loop itself then takes 11 µs more is not known.
- **Spreading requests costs the rest.** A read or a write then serves one or two requests, and not dozens. The event loop runs the same Python on each session's own objects.
  With writes held back, issuing 64 requests took it 32 µs each on one session, and 48 on 32, at best. The medians, on crowded cores, were 59 and 100. We take that for misses of the cache, but the machine has no counters to show them.

## What a request costs

The counts come from four crowded cores, so less was done in batches than above. The system calls and the profile had replicas of one worker, and no sum.

| For one request | Count | Floor |
|---|---|---|
| Python calls on the event loop, with coroutines' resumptions | 72, and 1,780 bytecodes | About 10 and 260, for asyncio and the client |
| Python calls for a reply, on the I/O thread | About 7, and 350 bytecodes | None |
| System calls of those two and the parcels' thread | 11: 4 `getpid` in asyncio, 2 `recv`, 1.4 `futex`, 1 `send`, 1 `statx`, 0.7 naps, 0.5 polls, 0.4 timers | A `send`, a `recv`, and the `statx` that follows the directory |
| Writes, each one TLS record | 1 | 0.5, with two requests open on a replica |
| Sleeps of the event loop, and of the I/O thread, on the quiet machine | 0.12 and 0.14 | Already shared by a batch |

In a profile of the event loop, the interpreter had 75% of the samples, the kernel 15%, and our C 4%. No function has over 9% of the bytecodes.

## What gained nothing, or too little

Each was tried by itself with 32 replicas, in the same runs. Compare them with the last two rows above.

| Tried | A second | |
|---|---|---|
| Reading with one `recv`, and no peek | 5,870 (5,630 to 6,410) | No gain |
| A switch interval of 50 ms | 5,890 (5,290 to 6,270) | No gain. We had guessed that forced changes of the GIL made batches small. |
| 1,024 clients, in place of 64 | 6,510 (5,100 to 7,610) | Only the I/O thread gains, from 40 µs to 28 |
| The event loop and the I/O thread on one core | 6,610 (5,950 to 7,590) | Ahead of both in five runs of six, by about 15%. A library cannot pin its caller, and a pinned I/O thread could be starved. |

A native `get` would remove about 220 bytecodes, but touch the same objects. We estimate 5%, which these runs could not show, for a second copy of rules that must survive Ctrl-C. It is not built.
Reaching 10,000 needs `use`, the step, the fetch and the reply all in C, on one compact structure for each session. A program can instead run several controllers, each with its share of the replicas.
