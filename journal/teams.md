# Teams: one leader for each shared core

## The problem

Where workers outnumber cores, every worker was switched in many times for each sum. With 16 workers on 2 simulated hosts and 4 cores, a
worker was preempted 5.7 times in a sum of 8 KiB and 12.6 times in one of 256 KiB, because each had a stripe to fold and to send, and all
yielded to each other while they waited. A prototype in bare C, with pinned workers and one leader on each core, ran 1.5 to 1.8 times as many `serve` steps a second in our first runs.

Figures are from 8-core and 32-core EPYC virtual machines whose speed drifts by up to a factor of two, so only those of one table compare. The first table was taken over several minutes.

## What we built

The plans already let a member without a stripe post once and wait once. So a team needed no new step, only three things:

- **Stripes go to leaders.** Consecutive ranks share a home core, and the first of a group's members there leads.
- **A follower may sleep** on its leader's futex, and is woken from its own core.
- **All agree on the count of cores.** Every round and frame already carried an overflow flag. It now also carries the greatest shortage
  of cores, so each sum or barrier of all the workers leaves all with the same number, at no extra message.

The pooled round went. `b5e34a6` has it last.

The count is kept for each stream, and not for each group, since a worker may forget a group at any time and the others cannot tell. A collective of
all the workers is a consistent cut: two members of a subgroup that disagreed on whether its collective came before or after would deadlock anyway.
A plan picks its steps when it runs, because a nonblocking collective may be planned before a change on one rank and after it on another.
The count is part of the tag, so a disagreement would be a mismatch and never a wrong sum. A program that only uses subgroups keeps the count of its start.

## Pinning, or only going home

None of the losing variants here was committed. The table has µs for a sum of 8, 64 and 256 KiB, with 16 workers on 2 hosts and 4 cores.

| | 8 | 64 | 256 |
|---|---|---|---|
| Before | 106 | 243 | 549 |
| Teams, pinned for the length of each collective | 105 | 198 | 462 |
| Teams, pinned for good | 80, 84 | 164, 167 | 423, 441 |
| **Teams that move home when they find themselves elsewhere** | 75, 92 | 164, 178 | 416, 447 |

Pinning and unpinning costs 6.9 µs, which each of a core's four workers paid. Pinning for good was no better than going home, since a leader wakes
its followers where they slept and no core is idle to draw them away. Going home has two more merits: nothing that a worker starts inherits a pin, and
Linux can still part two workers that compute.

Two rules had to change with it:

- **One long yield is no reason to leave home.** In `serve` a teammate's backlog of small commands is enough for that. One worker was away for 5,610 of
  12,000 sums, and the median step on 8 cores took 17.6 ms, against 10.1 pinned and 10.2 with the rule off. A member of a team now needs 7 ms of long yields.
- **A worker that has computed for 300 µs stays where it is.** With 13 workers on 8 cores and ranks 0 to 3 given triple work, homes put those four on two cores: a round took
  20 to 26 ms against 16 to 19 before. With the rule it takes 17 to 27 ms against 19 to 28.

## Sleeping or yielding

We expected sleeping followers to win everywhere, as they did in the prototype. µs a sum on one host, from three machines:

| Workers, cores, KiB | Before | Followers sleep | Followers yield |
|---|---|---|---|
| 13, 8, 8 | 21, 21, 30 | 30, 37, 38 | **21, 20, 38** |
| 16, 4, 1 | 32, 30, 44 | 48, 49, 61 | **42, 35, 44** |
| 16, 4, 64 | 106, 122, 180 | 119, 115, 200 | **122, 101, 174** |
| 64, 8, 64 | 899, 340, 572 | **306, 276, 477** | 463, 476, 1,241 |

So followers sleep only in teams of five or more, and never in a sum that takes one round.

## Simulated hosts

Our first version was slower than no teams: 37 steps a second against 65. The agents counted each relay as a session, and gave each of the two
hosts 2 of the 4 cores, while the workers took 16 to be sharing those 2. A generation's relays now have one share, and a `Node` says which
machine and cores it is on, so hosts that are confined to different cores are not mistaken for neighbours either.

## What gained nothing

With 16 workers on 2 hosts and 4 cores, unless another layout is given:

| Change | Result |
|---|---|
| `SCHED_BATCH`, so that a woken follower does not preempt its leader | Within the noise |
| A follower's sleep without a timeout | Within the noise |
| Pinning while a worker waits for commands | `serve` p50 16.7 to 18.0 ms against 17.8 to 18.4 |
| Ordinary stores into slots; a checksum and then a string move | 256 KiB: 465 and 490; 428 and 407; against 414 and 409 |
| Copying the result out by a string move | 256 KiB: 457 and 421 |
| One owner on each host, with 64 workers on 8 hosts and 32 cores | 25, 26 and 32 steps a second against 20, 29 and 29 |
| Dividing cores among 8 sessions from a tenth of the load | Worst p99 253 to 625 ms against 184 to 322 |

## What is still missing

docs/benchmarks.md has `serve`. The prototype is still ahead: on one machine a sum of 8, 32, 64 and 256 KiB took it 43, 64, 107 and 292 µs, and us 70, 94, 145 and 377.
At 32 KiB the profile has no one cause. Checksums with their copies are 19%, the fold 5%, the interpreter 8% against the prototype's 2%, and polling sockets about 8%.
We checksum and fold in two passes, where it has one.

64 workers on 8 hosts gained nothing: 20 to 29 steps a second against 16 to 31. A small array has one stripe there, so one leader sends and receives every
message. The prototype divides the other hosts among its leaders, which needs a third round in shared memory. We have not built that, nor profiled that layout.
Eight sessions on one fleet had a worst p99 of 184 to 322 ms against 275 to 922, in runs of 8 s that include their starts.
