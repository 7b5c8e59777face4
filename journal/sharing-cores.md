# Sharing a machine: own cores, and waits that notice a contended one

## The problem

Beside a computing session on the same agent, a 16 KiB sum of 16 workers on 10 cores went from 52 µs to 8,237. Plain
sleeping took 896. Each yield gave the core to a thread that kept it until the next tick, 4 ms later. And six `serve`
sessions on 32 cores fell hundreds of milliseconds behind. [waiting.md](waiting.md) had measured only busy loops in
another scheduling group, to which a yield gives nothing.

`benchmarks/sharing.py` repeats both. All figures are from 32-core EPYC virtual machines on Linux 7.3 that other work
was also using, where the same run could take twice as long ten minutes later. Trust the large ratios only.

## What the scheduler allows

We first tried policies in a small C program: two rounds of 5 µs of work each, on 10 cores. "Short turns" asks
`sched_setattr` for a slice of 100 µs, which needs no privilege. Times are µs.

| Workers, busy loops | 8, 0 | 8, 8 | 8, 16 | 16, 0 | 16, 16 |
|---|---|---|---|---|---|
| Yield | 15 | 3,934 | 9,282 | 46 | 10,648 |
| Yield, short turns | 14 | 3,396 | 3,344 | 42 | 5,223 |
| Sleep | 295 | 177 | 689 | 686 | 1,507 |
| Spin 20 µs, then sleep | 323 | 151 | 1,170 | 653 | 1,683 |
| Spin 200 µs, then sleep; short turns; pinned by rank | 14 | **28** | **43** | 125 | 1,932 |
| Yield, short turns, all on 4 cores | 31 | 261 | 508 | 65 | 754 |
| Sleep, short turns, all on one core | 170 | 171 | 252 | 363 | 462 |

So sleeping is never cheap here, and no one policy will do. With a core each, members that never yield fall into step:
when one loses its core all sleep, and then all wake and run for a whole tick. With fewer cores than members, only a
heap on one core helps, and that would ruin a model that computes between its sums.

## Two designs

Both are in `e7d45b7`, each with a switch.

**Waits that observe** (`native/waiting.c`). When yields of over 1.5 ms fill most of 24 ms, the core is contended, and
the whole group stops yielding. With a core each, members move apart, take short turns and spin for 200 µs. Otherwise
they sleep at once.

**Own cores** (`_host/core_shares.py`). Ten times a second at most, the agent measures how many threads each session has
runnable. If two are busy and the machine is over half full, it divides the cores, and sets the sessions' affinities.

A 16 KiB sum of 16 workers beside a session of 16 that only compute, on 10 cores. Three alternating runs, in µs:

| | Alone | Beside | Times slower | The neighbour's cores |
|---|---|---|---|---|
| 0.3.0 | 66, 53, 44 | 6,668, 7,762, 8,367 | 100 to 189 | 9.4 to 9.9 |
| Plain sleeping | 340, 248, 224 | 906, 829, 717 | 3 | 9.4 |
| Observing only | 68, 66, 55 | 1,670, 1,364, 1,303 | 21 to 25 | 9.4 |
| **Both** | 67, 63, 53 | **124, 116, 101** | 1.9 | 5.2 |

Beside 16 foreign busy loops, where the agent can do nothing:

| | Observing | Plain sleeping |
|---|---|---|
| 8 workers, loops in their scheduling group | 100, 150 | 692, 837 |
| 16 workers, the same | 1,096, 1,092 | 747, 1,517 |
| 16 workers, loops in other groups | 712 | 1,073 |

**Where workers outnumber cores beside foreign work, observing is often worse than plain sleeping,** by up to 1.8 times,
although it then sleeps too. We think that the cost is in trying yields again. Two cures failed, and were never
committed. Waking all members on one core gave 1,200 µs, and 4,171 beside other groups. Renewing on one long yield, for
up to 0.5 s, gave 1,239 to 1,619 against 807 to 961, and in its one run of `serve` with 32 workers on 16 cores, steps
fell to 3 a second.

We had meant to keep one. Observing alone misses the goal of 15 times where workers outnumber cores, and the agent
cannot move a foreign process. Each loses somewhere, so both stayed. `OARLOCK_WAIT=sleep` and `OARLOCK_CORES=shared`
turn them off.

What we removed. `e7d45b7` has them all:

| Variant | Result |
|---|---|
| Holding a sleeper on its core, so that Linux does not heap the group at each wake-up | 140 and 133 µs with it, 142 and 150 without |
| Short turns always | No consistent gain in `serve`, alone or in a crowd |
| Sleeping after 30 µs whenever the core is shared | 8 sessions fell further behind than with yields |
| Spinning and moving apart where a contended group outnumbers its cores | 1,233 to 2,047 µs, against 835 to 896 for plain sleeping |

**A false alarm is what to fear.** Our first rule took three long yields for contention, and then lasted 0.27 s. A
worker's backlog of small commands, or a pause of the virtual machine, was enough. 64 workers on 8 simulated hosts then
had a median wait of 2.6 s, against 0.18 s with the rule off. Hence the 24 ms, and a first period of 17 ms that doubles
only while it proves true.

## Many serving sessions

Sessions of 16 workers on 2 simulated hosts, each with its own agents, for 4 to 7 s. Waits are the worst session's, in
ms, from three alternating runs. During the first, the hypervisor withheld about a tenth of the machine.

| Sessions | 0.3.0: median | p99 | Now: median | p99 |
|---|---|---|---|---|
| 4 | 11,043, 50, 32 | failed, 112, 111 | 4,503, 17, 16 | 5,972, 54, 96 |
| 6 | 4,953, 1,009, 739 | failed, 1,750, 1,357 | 2,959, 33, 48 | 3,590, 151, 150 |
| 8 | | | 1,259, 660, 953 | 2,372, 967, 1,594 |

That machine was slow: 0.3.0 had a p99 under 40 ms with four sessions on a quiet one. So six now keep up where they
collapsed, and eight did not keep up there. A p99 of so few steps is about the second worst.

Sessions that merely yield to each other do badly, although none of them computes for long. A round waits for the worst
of its members' cores, and some core is always working for somebody else. So the agent also separates them. Each
`oarlock bench serve` starts agents of its own, so an agent counts every session of its user that it can see in `/proc`,
and all reach the same division. In a trace, eight agents agreed within 0.5 s of starting and never changed.

**Eight sessions with a p99 under 40 ms is missed.** The limit is processor time. On a calmer machine, a session that
had four cores to itself used 2.9 of them, and had a median of 18 to 23 ms and a p99 of 44 to 55. Its largest steps are
64 sums of 400 to 530 µs, which is four workers' 100 to 130 µs each. A profile, with the start included, had about a
fifth in switching and yielding, 8% in checksums with their copies, and much of the rest in Python. No division into
fixed shares can do better, and six sessions leave some with as few cores as eight do.

A session is in a step for half of the time, so lending its cores should help. We tried that with `taskset`, four
sessions on 16 cores:

| Median wait, ms | |
|---|---|
| Four cores each | 24, 29, 30 |
| Eight cores for each two | 25, 2,093 |
| The same, with every host's members spread over all eight | 242, 389 |
| All on all 16 | 442, 1,789 |
| All on all 16, with a lock that lets one step run at a time | 1,314 |

The last is turns instead of shares. It was not a fair trial, since the other sessions' small commands had no cores left
for themselves, as they would on 32. We did not build it into the product: hosts that each choose whose turn it is would
make a session that spans them wait for all at once.

## Simulated hosts

Each agent of `local_fleet` had its own terminal session, and so its own scheduling group, and a yield does not cross
groups. They now share the caller's, as the workers of one real host share one. 64 workers on 8 simulated hosts went
from 7 and 10 steps a second to 16 and 18, in two runs. A local session's one agent keeps its own group, which shields
it from the controller's threads.

## What it costs

A confined session cannot use a neighbour's idle moments, and sees fewer cores in `sched_getaffinity`. The agent looks
only while more threads are running than half its cores, or while it has confined a session, and spends at most 2% of a
core on that.

## Workers with several computing threads

A session's BLAS threads are counted for the whole machine, and stay when it is given fewer cores. On a machine that some twenty test sessions
had overloaded, GPT-2's 8 workers of 4 threads each were confined to 5 cores, and one generation took over 150 s. We suspected the division.
But sessions that multiply matrices on 16 cores were as slow without it, in one run each:

| Sessions, workers, threads | Rounds a second, divided | Not divided |
|---|---|---|
| 2, 4, 4 | 10 | 10 to 11 |
| 4, 4, 4 | 4 to 5 | 4 to 5 |
| 8, 2, 8 | 2 | 2 |

The division did harm in another way. It could give 64 workers of 4 streams one core, with their relay and store, which then missed their
heartbeats. Cores are now left undivided if any share would have over 16 runnable threads to a core.

## Eight sessions on hosts of their own

We had planned to let a session keep the very same cores for life. We first measured eight `serve` sessions of 16 workers on 2 hosts of 16 cores and 64 slots, with TLS,
on a quiet Zen 3. Each session fits one host, and gets 4 cores. The controllers run on any of the 32. Cells are the range of the sessions' p99, in ms.

| | Three alternating runs of 175 steps | One of 750 |
|---|---|---|
| 0.6.0 | 54-90, 57-127, 47-107 | |
| Now | 39-45, 40-65, 37-56 | 36-46 |
| One session alone, with its controller on its 4 cores; twice | | 37, 42 |
| Eight such at once, each confined for life; one run | 48-71 | |

A session's cores changed at most three times in a run, its start and end included, and fixed shares did no better. So we left the division as it was.
Dividing from a twentieth of the load made no clear difference to two sessions on 16 cores: 22 to 26 ms, against 25 to 31.

Two things did change, and we did not time them apart from the faster TLS and sums. Workers now wait for commands by the cores of their share, and not those of their agent.
And a relay no longer subtracts its old cores' times from its new cores', which could look like steal time.
