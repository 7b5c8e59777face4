# Keeping a worker's memory flat

## Problem

Two things grew. Over the 30-minute soak a worker went from 32.7 to 35.4 MiB, which fails the soak's rule. And each
group kept 1 MiB for each member until the generation ended: 300 groups of 6 took 1.8 GiB.

## The soak

After the fixes below, the full soak passed at f92e675. One at e6d19e2 failed, on 8 cores shared with a load of up to 160: calls queued for
over 10 s, and the workers' memory, which scattered from 1,290 to 2,010 MiB, was 9% higher in the last quarter than in the second.

Four workers failed the same rule in 6 minutes. We then ran the soak's traffic on 16 workers, and every 15 s read each
worker's `smaps`, `mallinfo2`, Python's count of blocks, and its number of plans. No one thing leaked. Four things
rose slowly toward a ceiling:

| What | A worker's share, from 30 s to 332 s | Why | Now |
|---|---|---|---|
| Python's objects | 7.1 to 9.9 MiB; 147,000 to 192,000 blocks | Each group filled a cache of 512 plans at its own pace. A dropped plan held one of its own methods, so it waited for a full collection, which is rare. | One budget for all groups, and no cycle. |
| The main heap | 6.8 to 7.8 MiB, with no more in use | It is trimmed only past 64 MiB, so each new peak stays. | `malloc_trim` every 30 s, at a different time on each worker. It took 0.3 to 0.5 ms. |
| Lane threads' malloc arenas | 4 MiB, level in this run | Each keeps the most pushed blocks that it ever held, and `malloc_trim` leaves the top of such an arena alone. The long soak's steps of 1 MiB a worker would fit that, or the heap. | Pushed blocks have pages of their own. The arenas hold 0.2 MiB. |
| Chutes | 0.9 to 1.5 MiB | Small letters take minutes to go round a ring of 1 MiB. | The writer frees the pages of an empty ring that has not gone round in 30 s. |

Afterwards, on 18 workers with a random group for every other exchange, Python's objects stayed between 9.2 and
11.1 MiB for 15 minutes. A soak of 14 minutes on 18 workers passed, with quarters of 542, 551, 565 and 517 MiB. Its
samples now scatter by 6%, because the heap follows the load down as well as up.

`M_ARENA_MAX=1` would have dealt with the arenas in one line, but puts all the user's native threads behind one lock.

## Groups

Members see different groups, so they cannot all forget one at the same time. The options:

| Option | Verdict |
|---|---|
| One pair of slots for each worker, shared by all its groups | Not built. A member cannot know that another has been elsewhere, so every collective would need a round to agree on the round number. |
| A region's address from a hash of its members | Not built. A collision is rare, but would be a false error. |
| A table of regions in the store | What there was, with no way to free one. Counting holders there costs round trips to another host. |
| **A table in the host's shared memory, with a count of holders** | Built in c8e7fad. |

At first a region held an island's slots as well as its counters, and a worker freed its slots when it let go. A worker can
leave and come back without telling anybody, since the first to come back zeroes the counters. Other memory is mapped in
at the same address, so plans stay valid. Groups with the same members on a host share an island, which is safe because
they must already take their collectives in one order.

On 8 workers of a busy 32-core EPYC virtual machine, two runs each:

| | Before | Holding 16 islands (c8e7fad) | Holding 64, within 16 MiB (a45b41c), one run |
|---|---|---|---|
| Shared memory after 182 groups, MiB | 864, 862 | 70, 70 | 70 |
| 16 KiB in one group of 4, µs | 11.0, 11.2 | 11.9, 10.0 | 13.4, against 12.4 before |
| 16 KiB in a cycle of 21 groups, µs | 14, 14 | 337, 289 | 18, against 17 |
| 1 MiB in that cycle, µs | 339, 336 | 1,383, 1,367 | 1,898, against 378 |

A fixed count made small arrays pay for fresh pages though they used almost none, so the bound became bytes. A cycle
through more than 16 groups with large arrays was still 4 to 5 times slower. We called that the price of the bound, and
were wrong: see [collectives-berths.md](collectives-berths.md).

One thing is not bounded. A contribution carries its index within the command, and a member that has forgotten a group
must still know that. So a command keeps one number for each group that it has used, until it returns.
