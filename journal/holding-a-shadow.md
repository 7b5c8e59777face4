# Holding a shadow during its replica's steps

## The problem

After a failover, the next shadow's set-up computes on the replica's cores. With 16 workers on two hosts of 8 cores, that took the run's p99 from 33 to 739 ms,
and to over a second for an agent with no privileges. [The first design](shadows.md#cores) put a shadow in `SCHED_IDLE`, which only a privileged agent can undo. A shadow that
starved there got the usual policy for a quarter of a second at a time, and each of those turns held up six steps.

## The options

| Option | Verdict |
|---|---|
| `SCHED_IDLE`, or a nice value | No way back without `CAP_SYS_NICE` or `RLIMIT_NICE`. It is in the history, just before this entry. |
| The same, on threads that are thrown away | Not built. Commands run on the main thread, and OpenMP's pools and compilers' processes inherit the policy and live on. |
| A cgroup with `cpu.idle` | Not built. Docker and Kubernetes delegate none by default, so it could only be a second way. |
| An autogroup's nice value, which anybody may set back to 0 | Not built. Linux ignores autogroups inside any CPU cgroup, so under systemd and in containers. |
| Stopping it for 16 ms in each 20 | [Lost earlier](rationing-a-shadow.patch), with a p99 of 1,124 ms. A step of 9 ms meets the free 4 ms more often than not. |
| Parking its threads in a signal handler | Not built. It would miss the programs that a set-up starts, such as a compiler. |
| **Stopping it for as long as the replica is in a step** | It needs no privileges, and the shadow has the whole core between steps. |

## The design

The agent passes the replica's status table to the shadow's relay. That relay has little else to do, is never stopped, and its workers get `SIGCONT` if it dies. So the replica's own
path gains no instruction. While some process below it is busy and the cores would not do for both, it looks at the table every millisecond. Otherwise it reads its processes' clocks 20 times a second.

The cores do not do if the machine's runnable threads and the replica's workers together exceed them. In a container that errs towards holding, which costs only the set-up's time.
The first version counted only the two sessions, so it held nothing where a neighbour had the other cores, as on simulated hosts. The figures below are from that version, in layouts where both hold.

A *step* is a collective, or a stretch of being awake that lasts from one look to the next. Being awake alone would stop and continue the shadow for each batch of small commands.

A hold lasts at most 0.25 s, so heartbeats stay well within the 0.75 s of suspicion. It takes at most two thirds of the time, so a replica that never rests slows a set-up about sixfold, and loses a sixth of its cores meanwhile.
Its free spells then last 0.1 s. With 10 ms, on a crowded core, 0.2 s of work took up to 19 s, probably because the next stop came before the shadow's turn.
A held command's time still counts towards `stall_timeout_s`: excusing it would let a shadow that spins for ever hold up an update for longer than the promised 10 s.

A generation that has ended gives way by the same code, for half of its second to exit.

**Two who stop one process must not both be polite.** A second `SIGSTOP` stays pending, so the relay can tell that an operator has stopped a held process, and leaves it stopped.
A tool that pauses processes at random used the same trick. When it came first, each left the process to the other, and a healthy shadow was declared frozen in 4 runs of 5. The relay now leaves alone what is stopped already.
Both can still look, and then both stop it, which cost a shadow in one run of five. Never deferring would cure that, but would undo an operator's stop, and those of the fault tests.
Handing the process over, by `SIGCONT` and a new `SIGSTOP`, was weighed too. An ordinary tool's `SIGCONT` could land between the two, and leave it stopped for good. As it is, only a tool that defers can do that, so it stays a known issue.

**The tests** with real sessions once turned off the switch on silence, since a starved replica may rightly be left. They now allow it whenever a process of the silent session is stopped, which is all that holding can do. `test_holds.py` shows by a simulated clock that only busy processes are held, for all of a step and none of a gap, and never for long enough to look silent.
With processes stopped at random, one test failed in 1 run of 13. It killed the serving worker and closed its supervisor at once, and `close` rightly reported the loss. It now waits for the ending first.
In 1 of 12 later runs a held program stayed stopped, which is probably the known issue: the tool that stopped processes defers too.

## Figures

`oarlock bench recovery --case shadow --computes`. Its warm-up now counts the time for which a worker has had a core, so a starved shadow can no longer finish by waiting.

| 3 workers on one host of 3 cores, TLS, 12 s, beside other work; one run each | Quiet p99, ms | The run's p99 | Kill to next step |
|---|---|---|---|
| Nothing gives way | 92 | 975 | 83 |
| `SCHED_IDLE` | 83 | 134 | 52 |
| Held | 57 | 78 | 51 |

The next runs are from a quiet virtual machine of 32 cores: 16 workers on two hosts of 8, TLS, shards of 128 MiB and 30 s. They alternated. The first two rows are from an older commit, which lacks other speed work.

| | Quiet p99, ms | The run's p99 | Kill to next step | The next shadow is ready after, s |
|---|---|---|---|---|
| Nothing gives way; one run | 37 | 110 | 65 | 5.7 |
| `SCHED_IDLE`; one run | 51 | 375 | 50 | 15.0 |
| **Held** | 35, 28, 37 | 52, 49, 47 | 67, 55, 61 | 7.5, 7.8, 8.0 |

So `SCHED_IDLE` was worse than nothing, for both sides. We had expected doing nothing to cost over a second, as it did before workers kept their cores between steps. We did not find out why it no longer does.
Holding costs the set-up 2 s. The worst steps that remain, of 70 to 96 ms, come 0.2 to 0.4 s after the kill, when the next shadow's relay and workers are forked.

## Where a recovery's time goes

Timers around the controller's calls, in ms from the kill. The last two columns have 16 shards of 1 GiB on four hosts of 5 cores, and are one run each.

| Ends at | A shadow, the three runs above | A shadow | None |
|---|---|---|---|
| The controller has the verdict | 10, 8, 18 | 32 | 9 |
| The shadow has its seat | 12, 10, 19 | 34 | |
| The old workers have gone | 92, 97, 155 | 410 | 58 |
| The templates have been checked | | | 83 |
| The first relay and its store answer | | | 129 |
| The other relays do | | | 193 |
| All workers have joined | | | 226 |
| They have checked their kept shards | | | 510 |
| The warm-up of 3 s and two steps are over | | | 3,707 |
| The next correct step | 67, 55, 61 | About 120 at most | 3,770 |

With a shadow, most of the wait is the load's own: the kill meets a step, and the next is due 40 ms later. The 0.22 s that we had set out to cut did not appear again, even where nothing gave way.
At full size the three steps after the kill took 78 to 87 ms each. The likely cause is the kernel unmapping the old workers' shards, which no signal can hold.

With none, the runtime's part is 0.51 s, and the start is 0.23 of that. Starting beside the old workers' exit would gain 46 ms, and was not built: a preload or a set-up may need their ports, locks or GPU.
The check of kept shards [grows with their size](pins-that-do-not-hash.md#what-still-grows-with-the-size), so shards of over about 2.5 GiB would miss the target of the warm-up and 1 s.

After a host went silent, on three shared cores, the rescue began at 1.07 s and its set-up at 1.4 to 1.5. Of that, 0.4 s is the wait for the silence to be steady. It stayed, since a rescue drops the shadow and moves whole shards.

## A chat

`benchmarks/chat.py --only recover --spares shadow --hosts 3` has no free slot. These are the longest silences after each of five kills, on four cores that a test suite was also using, so they are rough.

| | Seconds |
|---|---|
| Counting only the two sessions, so holding nothing | 0.75, 0.81, 0.29, 0.35, 0.89 |
| Counting the machine's threads | 0.27, 0.16, 0.26, 0.14, 1.45 |
| … with free spells of 0.1 s, as the load was falling | 0.28, 0.48, 0.39, 0.18, 0.39 |

We did not find the cause of the 1.45 s. The machine's load average was 70 then.

On a quiet machine of 32 cores, six kills later cost 0.13, 0.13, 0.14, 0.15, 0.15 and 0.14 s, against a target of 0.5.
The same code gave 1.37, 1.12, 3.04, 0.50 and 0.72 on four cores of a machine whose load average was 110. That was not traced.
