# Slots that belong to the worker, not the group

## The problem

Each set of neighbours had 1 MiB of slots for each member, and a worker held 16 MiB of them. In a cycle through more
groups than that, every call freed one set's pages and faulted in another's. See [worker-memory.md](worker-memory.md).

## Options

| Option | Verdict |
|---|---|
| Smaller slots for groups | Not built. It moves the cliff to 64 groups, and slots of 128 KiB are up to 10% slower. |
| One pair of slots a worker, and an empty round to close each collective | Not built. Every call would pay for a round, and wait for its slowest reader. |
| **Counters for each set; slots from a pool that the worker owns** | Built in e94a875. |

We had rejected shared slots because members could not agree on a round number. But only the counters need to belong to the
set. Beside its counter a member shows which *berth*, or pair of slots, it is using. Each worker also shows the tag of
the collective that it is in, so a berth is free once nobody shows the tag that last used it. With all 16 taken, a worker
waits, and names the readers, so one that is stuck is blamed.

An allreduce in groups of 3 to 6 of 8 workers, on a busy 32-core EPYC virtual machine. Three alternating runs, in µs:

| Groups in the cycle | 1 MiB, before | After | 16 KiB, before | After |
|---|---|---|---|---|
| 8 | 448, 415, 346 | 346, 344, 314 | 20, 16, 15 | 16, 23, 19 |
| 21 | 2,174, 2,201, 2,120 | 450, 380, 342 | 20, 19, 16 | 17, 28, 23 |
| 100 | 4,491, 4,733, 4,406 | 609, 451, 411 | 456, 389, 357 | 79, 127, 66 |

The host's shared memory after the last row fell from 73 MiB to 20.

## What it costs

Changing groups costs about 3 µs more, to find a free berth. Past 64 sets each call still maps a page of counters, under a
lock, which is the 60 µs in the last row. A berth is never freed, so a worker keeps as many as it has ever needed at once.
