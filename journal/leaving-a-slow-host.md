# Leaving a slow host

## The problem

A supervisor left a dead host in a second, and a slow one never. With one link at a tenth of its rate, waits grew without end while a healthy standby idled.
The hard part is what must not cause a move: overload fills links and cores too, and unequal work makes one host look late.

## Which signals tell a slow host from a busy one

We first printed `TCP_INFO` for every connection of a session on two hosts with namespaces, under each fault and under overload.

| Signal | What we saw | Used |
|---|---|---|
| Round trip between workers | 0.03 to 1.5 ms when a 10 Gbit/s link fell to 1. But it is the same at both ends, and 5 ms on a healthy link whose reader computes, because of delayed acknowledgements. | To see that a link has changed |
| Delivery rate | While the sender is the limit, Linux keeps the highest sample. On a throttled link it jumped between 53 and 686 MB/s. | Only to confirm, where no one host stands out |
| Round trip of commands and replies | 3 to 25 ms on healthy links, for the same delays | No |
| **Round trip of the output link's heartbeats** | It carries bytes one way, four times a second, so the kernel acknowledges at once. 0.03 to 0.08 ms for the healthy host, 0.7 to 1.1 for the throttled one. | To say which end is slow, or that both are |
| Retransmissions | Up to 65 a second on a healthy link, all needless. And a packet that the sender's own firewall drops is never counted: we missed that fault. | No |
| **Segments sent, less those delivered or in flight** | Shows both kinds of loss | Yes |
| Time computing, against the peers' or against processor time | Not built. A rank with more work, or one that sleeps, looks the same as a slow host. | No |
| **Waits for a core that the session's own work cannot explain** | A share of 0.17 to 0.25 with two busy loops on each core, and about 0.95 on free cores | Yes |

The last is `needed / wanted`. `wanted` is the busiest thread's time on a core or queued for one. `needed` is the larger of the longest time on a core and the session's
processor time divided by the cores. So eight workers on two cores score 1. Stolen time is added to `wanted`, and the existing probe of a core's speed covers slow clocks. Neither of those two met a real fault here.

Everything is sampled once a second, by threads that woke anyway. The judge is in the store's process, so `status` has its verdicts for any session.

## Wrong guesses

- **A healthy peer has a share near 1.** On a crowded machine it had 0.5 to 0.65, and a rule that wanted 0.75 missed all five starved hosts. The peer must now have 1.8 times the share, and all five records are caught.
- **Loss slows the average step by much.** At 20 sums a second it added about a third, in rare stalls. The test for slowed steps went from 1.3 to 1.2 times, and a harmless symptom no longer stops a young session from learning its past.
- **A crowded host is the one that others wait for.** The first long run moved off a host with a share of 0.38, while the other host's rank was computing by design. The crowded one slept through half of each step. It must now lose 40% of the time spent in commands.
- **Any past will do.** The other long run moved after 30 s of one-way overload. That overload had become a fifth of the past, which "proved" that the link had carried as much, while the past's median queue came from light work.
  A link is now compared only with seconds in which it had room for its present load. A seeded test of random sequences of healthy work fails without that, and found the same flaw for loss, in 22 of 60 seeds. It now passes 110 of 110.
- **Slow steps show on the workers.** With one host and large replies, those piled up in buffers for about 17 s while the workers kept their pace. A link to the controller that is never idle now counts as slowed steps.
- **The judge is cheap.** Comparing all pairs of 64 hosts took up to 170 ms a second. It now compares each with four peers, and keeps four flows of each: 53 ms at worst, where every host talks to every other and all links are bad.

## Results

`oarlock bench failover`, with 16 workers on 2 of 4 hosts of 8 cores, TLS and a standby, on a quiet 32-core virtual machine. One run each, with 750 steps for each p99. No step was lost.

| Fault | Moved after | Quiet p99 | Worst 5 s | p99 from 15 s after the fault |
|---|---|---|---|---|
| Two busy loops on each core | 7.3 s | 35 ms | 7.4 s | 33 ms |
| 10 Gbit/s to 1 | 8.9 s | 37 ms | 0.23 s | 37 ms |
| 2% loss | 6.4 s | 34 ms | 1.4 s | 33 ms |
| 10 Gbit/s to 1, no standby, a shorter run | 10.8 s | 39 ms | 4.5 s | 43 ms |

All but the run with loss came before the fixes for the two false moves. Replayed after those, 14 of 16 records of faults from a crowded machine name the right host, and the other two nobody:
one has the old count of losses, and in the other both hosts were too starved to fill the link.
There, at load averages near 100, moves took 7 to 17 s.

Each long run cycled for 20 minutes through eleven kinds of even, unequal and overloaded work, on that crowded machine, with links of 500 Mbit/s or none set. The first two each made the move above.
Three later ones made none. Replayed under the final rules, none of the five records gives a verdict.

## Cost

A sample takes a worker 7 µs for one link and 36 µs for eight, the relay 0.11 ms for eight workers, and the judge 0.15 ms for two hosts and 0.6 ms for eight.
While a host looks starved, the relay also lists the workers' children, which took 2 ms. `serve`, with 16 workers on 2 hosts and TLS, in three alternating runs of 750 steps:

| | Median, ms | p99, ms | Steps a second | Cores |
|---|---|---|---|---|
| Sampling and judging taken out | 11.4, 10.4, 10.4 | 31.8, 29.2, 31.7 | 86.9, 85.8, 86.9 | 6.2, 5.8, 5.9 |
| With them | 10.5, 10.5, 10.8 | 28.8, 29.4, 35.4 | 86.8, 86.8, 86.5 | 5.7, 5.8, 6.0 |

## What a move may cost

A drain restarts a session when a second does not fit. A slow host never does: a verdict is a guess, and a restart would make requests wait for a set-up.
The successor is built as one is for a crowded replica, and only on other hosts. Hosts on the same cores are never compared, and links within a machine are no evidence, so a busy machine that simulates its hosts causes no move.

## What it cannot see

- A host that is slowed by stopping and continuing its processes, by its disk or by its memory. None of those waits for a core.
- A fault that is there from the start, unless workers spend half their time in commands, or for a slow link nearly all. There is no past to show that steps have slowed.
- Added delay with no queue or loss on a link that carries little.
- A slow link while the session mostly waits for pushes, as with an `update` every second. Idle workers show no slowed steps.

## An independent check, run by a model

It drove supervisors on the rack with TLS, on a machine whose load average was 60 to 290. Pipelines with unequal stages, pushes, large replies, garbage collection, threads, pauses and updates
led to no verdict against a link, and nor did slow or lossy links on every host. Some hosts were called starved while other programs did crowd their cores. Real quotas were not tried. It found three flaws.

- **A session on one host kept moving when every host was starved:** twice in 30 s. A new session's first second has no sample, which read as idle cores (0, and then 0.98 taken).
  A session now claims nothing for three seconds, and needs spare cores in all of the last three. The same run then stayed. Such a move with no standby comes 2 s later.
- **In a small fleet, one move blocked the next for ten minutes.** The new standby fitted only on the avoided host, so it could never take over, and no other session could be set up.
  After two searches in vain, earlier verdicts are now forgotten. If that host is still slow, going back waits for the doubling delay. That risk seemed smaller than staying on a host that is known to be slow.
- **A worker's short-lived children counted as other programs.** Eight to a command gave a share of 0.13, and a move. The time of reaped children now counts as the session's own, which gave 0.7 to 1.

Under the heaviest load, a replica's slow link was missed in several runs. In the two records that we read, both hosts were too starved to fill it.

### Three faults in a burst

`benchmarks/burst_faults.py` is the record check, and docs/benchmarks.md has its figures. A lost session cannot be asked what it ran, so each answer carries every worker's ledger.
We expected routing to hide the slow link, by sparing that replica until it looked lightly loaded. On a quiet machine it was left in five runs of five, after 7.5 to 8.6 s.
Until then, routing and a depth of 2 kept p99 under 200 ms once the burst was over, if a standby had replaced one of the lost replicas.

The time back to the quiet p99 was first the end of the last second with over twice that p99. It gave 9, 9 and 22 s with a standby, and 20 s with no fault at all: a second has about 120 requests, so two slow ones decide it.
It is now the start of five good seconds, worked out from the same runs' p99 of each second. The benchmark also lists every second that was over.
