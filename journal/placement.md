# Placement without a master

## The problem

The first placement walked the host list in order, one host at a time, and took whatever each had. Every controller
began at the same host, each silent host cost 5 s, and a session was spread over every scrap of room that it passed. A
restart gave up all its slots if one host was lost, and a frozen controller kept its slots for a minute.

## The design

**Look, then take.** Opening a lease holds nothing and returns the host's free slots. The controller plans over the
answers and takes the plan in one parallel round. If a rival was quicker, it keeps what it got and plans again. It never
holds more than it needs, so controllers that fit together all finish. After a whole pass in vain it lets go and backs
off at random, so those that do not fit cannot deadlock.

These were weighed but not built, so they have no numbers:

| Option | Why not |
|---|---|
| Take from every host that is asked, and give back the surplus | 120 controllers asking 16 hosts each would hold a 900-host fleet twice over, and all see it as full. |
| Take hosts in one global order | It cannot deadlock, but everyone queues at the same hosts, and a silent one delays them all. |
| Split a lost host's ranks over smaller gaps | It would change the order of float sums in the middle of a run. |

**A batch ends after 0.1 s without an answer,** not at a timeout. Late answers still count, so a slow network never
causes a false `FleetFull`. At first it did cause a flood of questions, just when the network could least carry them. The
next batch now waits up to 1 s while most of the last is unanswered, which costs a mostly silent fleet that second.
Placing 16 workers, with 900 names for 20 agents and every connection delayed (one run each):

| Delay | 0 | 0.3 s | 0.7 s | 1.5 s | 2.5 s |
|---|---|---|---|---|---|
| Without the wait: hosts asked, seconds | 16, 0.04 | 112, 0.66 | 240, 1.39 | 304, 2.38 | 304, 3.33 |
| With it | 16, 0.03 | 16, 0.32 | 16, 0.74 | 48, 1.62 | 112, 2.62 |

**The first 16 hosts follow from the machine and command line,** so that a restarted controller finds its kept shards.
The rest are random. The worry was that identical controllers would collide; the "same command" row shows the price.

**Renewals are answered.** They are needed anyway to end a frozen controller's lease, and the answers tell a restart
which agents went silent while the generation was failing. The agent counts silence in patrols instead of on the clock,
so waking from a pause does not make it kill healthy workers.

## What it costs

Real agents of 8 slots, forked from one process, and one controller process for each session, all on one 32-core virtual
machine over loopback. Sessions have 8 to 64 workers and start at one moment. The time is that of
`FleetPlacement.acquire`, with no workers started. Each figure is one run, while other work kept the load average at 14
to 26, so the times are noisy; the counts are less so. Cells are median / worst.

| | 100 hosts, 13 sessions | 300 hosts, 40 sessions | 900 hosts, 120 sessions |
|---|---|---|---|
| One session of 64, alone: seconds | 0.04 | 0.05 | 0.06 |
| 85% full: seconds | 0.05 / 0.11 | 0.08 / 0.15 | 0.40 / 0.55 |
| 85% full: hosts asked | 16 / 48 | 16 / 48 | 16 / 48 |
| 95% full: seconds | 0.05 / 0.18 | 0.08 / 0.37 | 0.55 / 1.07 |
| 95% full: hosts asked | 16 / 100 | 16 / 176 | 16 / 176 |
| 95%, same command: seconds | 0.11 / 0.21 | 0.13 / 0.38 | 0.79 / 1.29 |
| 95%, same command: hosts asked | 48 / 100 | 48 / 176 | 48 / 176 |
| 95%, 2% of agents frozen: seconds | 0.05 / 0.38 | 0.06 / 0.61 | 0.41 / 1.74 |
| 95%, 2% of agents frozen: hosts asked | 16 / 100 | 16 / 176 | 16 / 368 |
| 95% full: a controller's CPU seconds, median | 0.05 | 0.03 | 0.04 |

No session failed, no host was overbooked, and every session got the fewest hosts possible. That also held for sizes
that are not multiples of 8, at 94% full.

A controller's work follows how full the fleet is, not how large: the hosts asked and the CPU time are level across the
three sizes. The wall time rises at 900 hosts, most likely because 120 controllers and their agents share 32 cores
here. Once placed, a session costs each of its own hosts up to two small messages a second, and other hosts nothing.

With workers, on the same busy machine but held to 14 cores: `oarlock bench fleet --hosts 150 --sessions 20 --rate 100
--step-ms 1000 --shard-mib 1 --duration 50 --lose 3 --seed 1` started 1,024 workers, and all sessions served within 7.0 s.
Three hosts were frozen. The two sessions on them erred within 5.0 s and served again within 10.1 s, no other session saw
an error, and no answer was wrong.

[scale.md](scale.md) has the runs on separate machines, and what would break first beyond them.
