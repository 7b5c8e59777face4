# A shadow shares its replica's slots

## The problem

Quick failover needed a standby, and so twice the hardware. With 16 workers, shards of 1 GiB and a warm-up of 3 s, a killed worker cost 7.3 s without one, and a
silent host 18.4 s. `replace()` could not work in a full fleet.

But most faults are a process's, and an idle session needs no cores and shares kept shards. A trial on 0.8.0 gave the hosts twice the slots, so that a standby
landed on its replica's own. With 2 GiB of weights, the next step came 14 ms after a kill in place of 3.5 s, for 6% more memory.

## The design

**A shadow is a reservation of its own, in the *family* of another.** A family takes as many slots as its largest member holds. Nothing is handed over at a
failover: when the first reservation closes, the second still holds the slots. So none can leak, since each still ends with its connection.

**In the roster, a shadow is a standby whose family serves.** That is derived, and not stored. It gets updates and checks as any standby does, and becomes a
plain one the moment that its replica goes. Two rules keep two replicas out of one slot: a shadow takes over only from its own replica, and only the last session
of a family is restarted. The seeded histories fail if either is removed.

The same loan of slots serves `replace()` and an update's second session where none are free, a drain, and a host's silence. In the last two, the ranks of
that host get slots elsewhere.

| Question | Option | Outcome |
|---|---|---|
| Where does the second generation live? | Two relays under one reservation | Not built. `Stop`, the template's claim, the output's count and the lapse would each need a second case, and two sessions would share one connection. |
| | Keep the survivors' processes | Not built. A new rank still has to warm up, so an imitation gained under a second over a restart with no hashing. It would weaken the fifth promise. |
| `replace()`: free slots or its own first? | Its own | Not built. The shards are there, but a model that fills a GPU would fail where it works today. |
| When does a rescue end the shadow? | At the silence | Not built. In a fleet with no spare host, every blip would cost a shadow for nothing. It goes once the rescue has its slots. |
| Is a rescue started for a frozen worker? | Yes | Not built. A pause would then double the load of a host that may be pausing because of load. Its agent must be silent too. |

## Cores

[Holding a shadow](holding-a-shadow.md) has since replaced this design.

`oarlock bench recovery --case shadow --computes` kills a worker under the serving load. The next shadow's warm-up then keeps all of its 16 workers busy for 3 s.
These are three runs each, on two hosts of 8 cores with TLS. The quiet p99 was 40 to 65 ms.

| The shadow's policy | p99 of the run, ms | Kill to next step, ms |
|---|---|---|
| The usual | 1,200, 1,256, 2,010 | 47 to 222 |
| `SCHED_BATCH` | 1,807, 2,017, 2,162 | 133 to 288 |
| `SCHED_IDLE` | 167, 193, 211 | 51 to 223 |
| … with a warm-up that sleeps | 168, 198, 266 | 153 to 307 |
| `SCHED_IDLE` with the two changes below, on a later commit: one run, quiet p99 33 ms | 739 | 217 |

**The first guess was that the switch was slow. It was not.** A timeline showed it done 13 to 37 ms after the kill. The rest was the old workers' exit. That takes
7 ms of a core, but a whole teardown once a command has imported an extension module, and all of them do it at once. So a generation that has ended gives way too.
With two hosts of one core, that alone took the next step from 237-306 ms to 48-86 ms. It lasts only half a second, because those workers have one second
for their handlers and files. A teardown that outlasts that still slows steps: on those small hosts, to 240-390 ms.

**`SCHED_IDLE` alone was wrong.** Beside a replica that never left its core, a shadow with a second of work was declared frozen, and the update failed.
So one that gets under a fifth of what it could use in one tick has the usual policy for the next.

That is the likely reason for the table's last row, though it has not been shown. On that commit the run used 15 cores in place of 7.5, and the next shadow took 9 s to be
ready in place of 4.5. If the replica's workers spin between commands, a shadow takes that for work and starves, and each tick that it is then given holds steps up.
The next thing to try is a replica that does not spin while its shadow is being set up.

**Linux lets only a privileged process take a thread out of `SCHED_IDLE`,** or lower its nice value. Without `CAP_SYS_NICE` or `RLIMIT_NICE`, the agent
leaves the policy alone, and the first row holds. These need no privilege. Each is one noisy run of `serve`, with two workers, beside a busy loop on each one's core:

| The loop | p50, ms | Steps a second |
|---|---|---|
| None | 8.5 | 105 |
| The usual policy | 21.7 | 36 |
| `SCHED_IDLE` | 8.7 | 75 |
| A slice of 0.1 ms; the same under `SCHED_BATCH`; one of 100 ms | 18.4; 16.9; 24.3 | 38; 38; 60 |
| Stopped by a signal for 16 ms in 20 | 10.9 | 82 |

Only the last seemed to help, so it was built, and is [rationing-a-shadow.patch](rationing-a-shadow.patch). Its tests pass. But in the benchmark above, one run had a p99 of 1,124 ms,
hardly better than the first row, and that does not pay for stopping a program's processes. A guess at why: the agent that must end each turn waits for a core too.
Confining a shadow to one core was not tried, because vLLM and OpenMP size themselves by the affinity that they find.

A shadow's mark has its replica's bits, so `core_shares.py` takes both for one session. Otherwise a set-up would halve the replica's cores.

## Memory

An agent expects a shadow to need the anonymous memory of the first session's workers, less what they share with their template. That misses shards that are
not kept, and a GPU. So it also ends a shadow when the host's reserve runs out, and has the kernel kill that first.
`smaps_rollup` would be exact, but walks page tables, and the agent has one thread.

## Two things that a shadow could have broken

- Two sessions on one silent host do not notice that at the same moment. A switch between them would retire a replica for nothing, so both must have been as they are for 0.4 s, and the host's agent must answer. The first guess of 0.25 s left out how often a session looks, and a test failed once in 25 runs.
- A shadow is always on its replica's hosts, so failovers would keep a replica on a bad host for ever. Once that host is blamed, the replica moves, if others have room.

## Figures

| Case | Layout | Fault to the next correct step |
|---|---|---|
| A killed worker, no shadow | 4 workers on 4 hosts, shards of 128 MiB that only the controller can read, 10 Gbit/s, TLS, a warm-up of 3 s, three cores in all; one run | 3.8 s |
| A silent host | The same | 5.2 s |
| A chat, with a shadow and no free slot | SmolLM2-135M on 3 hosts, three cores in all; three kills | 89, 98 and 130 ms. The longest later gap was 192 ms. |

The run with 16 shards of 1 GiB did not finish its three cases in the 200 s that it was given, and printed nothing. So the figures of the first paragraph have no counterpart yet.

The chat benchmark first said 1.8 s, which was worse than with no spare at all. It measured until the end of the longest gap, and with so short a failover that was some later one.
