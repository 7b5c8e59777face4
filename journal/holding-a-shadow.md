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

A *step* is a collective, or a stretch of being awake that lasts from one look to the next. Being awake alone would stop and continue the shadow for each batch of small commands.

A hold lasts at most 0.25 s, so heartbeats stay well within the 0.75 s of suspicion. It takes at most two thirds of the time, so a replica that never rests slows a set-up about sixfold, and loses a sixth of its cores meanwhile.
A held command's time still counts towards `stall_timeout_s`: excusing it would let a shadow that spins for ever hold up an update for longer than the promised 10 s.

A generation that has ended gives way by the same code, for half of its second to exit.

**Two who stop one process must not both be polite.** A second `SIGSTOP` stays pending, so the relay can tell that an operator has stopped a held process, and leaves it stopped.
A tool that pauses processes at random used the same trick. When it came first, each left the process to the other, and a healthy shadow was declared frozen in 4 runs of 5. The relay now leaves alone what is stopped already.
Both can still look, and then both stop it, which cost a shadow in one run of five. Never deferring would cure that, but would undo an operator's stop, and those of the fault tests.

## Figures

`oarlock bench recovery --case shadow --computes`. Its warm-up now counts the time for which a worker has had a core, so a starved shadow can no longer finish by waiting.

| 3 workers on one host of 3 cores, TLS, 12 s, beside other work; one run each | Quiet p99, ms | The run's p99 | Kill to next step |
|---|---|---|---|
| Nothing gives way | 92 | 975 | 83 |
| `SCHED_IDLE` | 83 | 134 | 52 |
| Held | 57 | 78 | 51 |
