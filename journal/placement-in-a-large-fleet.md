# Placement in a large fleet

## The problem

One controller that started 40 sessions of 8 workers at once, on 400 empty agents with TLS, ran out of 20,000 descriptors and started none. Each search had its own bound of 256 dials,
kept every offer open until it ended, and took lateness as a reason to ask more hosts. All 40 also began at the same 16 hosts. And no search gave up before it had asked every host, so the time
to say "full" grew with the fleet.

## How it was measured

`tests/support/simulated_fleet.py` runs the real `FleetPlacement` and `SlotSearch`, a thread for each program and one thread at a time, on a simulated clock. A connection costs its controller
3 ms, which is an assumption, and a lost host is silent. Agents take no time, so the simulation says nothing of their load but counts. Runs with real agents were on a shared 32-core
machine whose load average was 50 to 100, so trust their counts, and not their times.

## What each part gains

One controller starts 100 sessions of 8 on 5,000 empty simulated hosts. Each row takes one thing away.

| | Time | Dials | Most connections |
|---|---|---|---|
| All of it | 4.8 s | 1,600 | 256, of which the sessions keep 200 |
| No turns: all search at once, within 256 dials | A false `FleetFull` | | |
| No shared sightings | 9.2 s | 3,075 | 320 |

With 170 real agents of 2 slots, TLS and 40 sessions of 8: 760 and 798 dials and 452 and 453 descriptors; without turns 1,119 and 951; without sightings 1,182 and 447.

**Turns.** Four searches look at a time. A bound on dials alone is not enough, since a search cannot tell a host that is late from a dial that is queued behind 39 other searches' dials.
A turn lapses after 5 s, so Ctrl-C cannot lose one for good.

**A full fleet.** The first pass ends after 256 hosts and 4 for each slot. Turns then made things worse: 40 searches on a full fleet each made that pass, and the last gave up after 33 s.
Now a search that was queued while another made the pass in vain takes its word, if it needs no less and is no more urgent: 5.1 to 5.2 s over three seeds, with 4% of hosts silent.

**A silent host** cost 3 s in each of the three searches of a supervisor's attempt, and an outage waited behind all three. A host that has timed out in the last 10 s is still asked, but not waited for.

**Hints.** One controller frees two hosts of a full fleet, and another wants them. With hints it had them after 118 dials, in 10 seeds of 10. Without, it failed in all 10.
Agents know neither the host list nor their own names in it, and must not block, so they do not gossip. Hints spread at random by controllers were not built: a search that asks 300 of 5,000 hosts
seldom meets the few that have heard. Instead the five hosts whose names hash lowest keep hints, and each exchange goes to three of them. A search asks only if its first 16 hosts will not do,
and a process at most every 10 s. A hint about a host that is not in the program's list is ignored.

## 1,000 sessions on 5,000 hosts

Sessions of 8 to 256 workers fill 90% of the slots, each from its own controller. Then 200 hosts go silent. These are simulated times for placement alone, one seed each.

| | All placed | Dials: median, most | Dials at the busiest agent | All placed again | A controller's most connections |
|---|---|---|---|---|---|
| Different commands | 3.0 s | 16, 886 | 102 | 1.5 s | 146 |
| The same command on the same machine | 2.3 s | 54, 694 | 1,217 | 1.1 s | 146 |

## What the bound does not mend

The 40 starts on 400 agents now all serve, in 13 s. To tell the bound from the cheaper TLS that came at the same time, we also ran it on the old tunnel processes.
There 28 served and 12 were placed but got `HostLost`. On 170 agents the same error came from the start of the workers: the controller's one tunnel refused a hand-over, since its queue was full.

Those runs also showed two false `FleetFull`s, and 48 dials for each session. A search that got its turn after its time was up had no patience, asked everybody at once, and so passed a pass of late answers on as a failure; that is our reading, and not traced.
Patience now counts from the first turn, and the four searches share one batch of 64. Dials fell from 1,914 and 2,021 to 905 and 1,081, descriptors from 1,847 and 2,010 to 766 and 745, and all 80 were placed.
The tunnel still refused 3 of those 80 starts.

## 50 replicas

One controller kept 50 replicas of one worker on 55 agents, with 302 threads and 511 descriptors, and replaced five whose hosts were killed. Idle, they cost it 0.38 of a core, and 8,100 wake-ups a second:
0.22 in the I/O threads, 0.06 for output, 0.05 for renewals and 0.03 in the scheduler. Picking a replica took 0.4 ms. The load average was 150, so the other times say little:
51 s to start, and 19 s to close. Both go one replica at a time, as recoveries do.
