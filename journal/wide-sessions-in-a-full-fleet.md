# Wide sessions in a full fleet

Sessions had been tried with 64 workers, and large fleets without TLS. The aim is 1,000 sessions of up to 256 workers on 5,000 hosts. The last section has the figures, and [a later entry](a-rack-in-a-large-fleet.md) the reasons for the moves.
The *busy machine* below had 32 cores and a load of 10 to 120, so trust its counts more than its times.

## What grows with width

One session with TLS, on the busy machine, with hosts of 8 slots. One run each, before any change.

| Workers | 16 | 64 | 144 | 256 |
|---|---|---|---|---|
| Start, on 12 cores | 0.3 s | 0.7 s | 1.5 s | 2.8 s |
| Processor time for it: store; controller | 0.08; 0.08 s | 0.26; 0.13 s | 0.60; 0.19 s | 1.08; 0.33 s |
| Idle cores: store; controller | 0.02; 0.04 | 0.04; 0.06 | 0.07; 0.10 | 0.11; 0.12 |
| Descriptors: store; controller; a worker after a sum | 32; 21; 24 | 92; 45; 27 | 192; 85; 40 | 332; 141; 54 |
| From a kill to the error; from a frozen host | 0.02; 5.0 s | 0.04; 5.1 s | 0.5; 5.0 s | 0.2; 5.2 s |

All of it is linear, and the store's profile is flat. The controller's figures include the measuring. Two things were worse than linear.

**A scatter of kept shards from an iterator** asked every host that had ever held a shard for each later one. A host is now asked outside the budget only while its last answer had one.
The free budget fell from 128 lookups to 32 too, since under TLS 128 cost about as much as a small session's start. Neither gain was timed by itself.

**A relay has 5 s to reach the store, however long the queue there.** With 32 hosts launched at a time, their relays' handshakes shared the store with some hundred workers'. On a machine with no cores to spare,
every start of a wide session failed, and each retry added load. These are starts of 256 workers on 64 hosts, held to 6 cores of a quiet machine:

| | Beside 12 busy loops | Beside 28 |
|---|---|---|
| As it was | 1 of 2 started | 0 of 3 |
| Handshakes get up to half of each turn of the store's loop, in place of 5 ms | 2 of 2 | 0 of 3 |
| 8 hosts at a time | 2 of 2 | 1 of 1, in 26 s |
| Both, as now | 2 of 2 | 1 of 1, in 20 s |

So the smaller launch is what mends it, and the evidence for the other is weak. With free cores, a start takes 1.8 to 2.2 s with 8 at a time, and 1.8 to 2.9 s with 32.

## The questions for real machines

On the busy machine, 32 sessions on 160 agents took 31 s to serve and 18 s to recover, and a start of 144 workers timed out. Is that the crowding, or the design?
And does `oarlock bench fleet` work when its agents and controllers are on several machines, of which one is killed and another cut off? One machine cannot show either.
Ten can, with as many agents on each core as 5,000 hosts have on 64 machines of 8 cores. The first run left a second question: with the start mended, and a lighter load, how many agents can a core carry?

| 130 sessions on 650 hosts, one run each | Cores in use, of 8 | Last session serves | Last recovery | Other errors |
|---|---|---|---|---|
| 100 commands a second | 7.2 | Seven never did | Two never did | 41 |
| 1 a second, the mended start, shards pushed at once, fewer lookups | 5.5 | 41 s | 23 s | 1 |
| And `OARLOCK_CORES=shared` | 4.6 | 35 s | 16 s | 0 |

The second row changes four things, and says nothing of each. These were our wrong guesses:

- **That 100 commands a second is light.** They go out every 10 ms, so they make as many wake-ups as 20,000 do.
- **That an agent costs nothing.** Each watches the whole machine's sessions, for up to 2% of a core, and 78 took two cores.
- **That 64 machines would do for 120 busy sessions.** At that crowding the median step waited 0.5 s and the worst 7 s, and sessions left hosts that their neighbours had made slow. With 9 agents in place of 14, the load held.
- **That the benchmark measured the system.** It pushed 256 shards one after another, in 22 s. It stayed on a session that the supervisor had left. It dated an error by `on_failure`, which once waited 34 s behind a set-up.
  And a host list in the order of machines put most stores on the first.

## The question for 101 machines

Ten machines showed how many agents a core carries, but not what grows with the fleet. Do 1,000 controllers that search 5,000 hosts at once all serve within 60 s, and do those that lose a host
find room in a fleet that is 90% full within 20 s? Do 120 sessions hold 20,000 commands a second each on 900 hosts, with TLS? The simulation's agents take no time, and 32 cores carry about 200 real ones.
At 50 and 9 agents on 8 cores, the crowding that held above, both questions need 100 machines, and one more to time `status`.

The last section has the three runs: the load held, and starts and recoveries were in time. The 120 sessions ran only once. Four things showed that ten machines had not, and none is mended:

- **A wide session's search is too slow for a cold start.** In each run, two sessions of 216 to 256 workers had heard 688 or 752 hosts when their 10 s ran out, and lacked 8 to 40 slots. The simulation had placed everybody in 3 s.
  We suppose that small sessions fill the fleet first, while the wide one's controller shares its cores with 50 agents. Their second attempts served.
- **120 busy sessions made 122 moves in 180 s,** on machines with 5.0 of 8 cores in use, and 6.5 at most. The records do not give a move's reason, so we cannot say how many left a host that really was slow.
- **The benchmark takes a session for struck** when a replacement that it set up, and never used, was on a lost host.
- **Those three sessions each had one step of over 8 s.** We did not find the cause.

A second question needs nine: what do this version and TLS make of real links, and does the choice between one hop and two follow a real delay? One machine's links have none.

## Status

For each host under TLS, on the busy machine:

| | Processor time |
|---|---|
| 256 threads, as it was | 6.2 ms |
| 4 threads | 5.1 ms |
| 256 threads held to one core | 2.6 ms |
| And the certificates read only once; not built | 2.3 ms |

Passing the GIL between cores cost more than TLS. So a large fleet is shared among processes, each held to a core. Rich took another 3.7 s to lay out 5,000 rows, and plain padding replaced it. On 8 quiet cores, asking 5,000 addresses had taken 16 s, without the table.
The aim of 5 s is missed when hosts are silent, since the last may be dialled just as the rest are done. A first sweep of bare connections could find them early, but agents would count each as refused.

**Dialling every host before shaking hands with any** was built, and dropped. Each process had a thread for each of its 625 hosts, and 128 handshakes at a time, so the 3 s for silent hosts passed while the others answered.
These are 5,000 real agents, asked from 8 cores. The idle runs alternated.

| | All up | 4% lost | Processor time, all up |
|---|---|---|---|
| 256 dials at a time, as now | 5.7, 4.5 s | 6.5, 6.8 s | 23, 22 s |
| All at once | 6.8, 6.1 s | 4.7, 5.4 s | 29, 28 s |
| … with 1,000 sessions running | 6.5, 6.5 s | 5.6, 7.1 s | |

It loses on a sound fleet most of what it gains on a struck one, and meets 5 s in neither. Our wrong guess was that more threads would cost little. One thread that drives all of a process's handshakes is untried.
The three large runs had this variant, which changes nothing but `status`.

## False reports of a full fleet

**A busy controller.** With 40 starts at once, on 300 empty agents and 4 cores, 2 were refused after asking 16 hosts. A search's time ran out while it waited for the GIL, and queued searches took its word.
Now a first pass hears 128 hosts unless most fail, and only such a pass speaks for others. That took three tries: the last cause was that starting 16 threads could itself outlast the 3 s. Then 80 of 80 served.

**A line that was still moving.** Sixteen starts waited for 16 hosts that came free within 1 s of their timeout. Up to 4 were refused while those ahead took their shares: 10 in 5 trials. A waiter now stays while enough is free
and what is set aside keeps changing, and agents tell it of such changes. Then none was refused, in 5 trials.

## Fifty replicas

On a quiet machine, in two runs each, 50 replicas idled at 0.50 and 0.53 of a core before, and 0.36 and 0.41 after. They closed in 3.1 s before, in the one run that was timed, and in 0.5 s after. Starting takes 10 to 11 s either way.

They closed one after another, so workers that used their 7 s to exit would have taken six minutes. All are now asked first. Idle, each session's timers woke its thread separately, and each read the certificates
four times a second, on a new thread. Timers of one period now share a wake-up, and a process reads once for all. They still start one at a time: `set_up` is promised to run alone, and a real one takes far longer than a start.

## The figures that the manual had for 0.7.0

These are all the runs at this size, with version 0.7.0 and TLS. They had **101 EPYC virtual machines of 8 cores**, and a *host* is one of many agents on a machine. The network was tunnelled, with round trips of about 3 ms,
and machines can differ in speed by a factor of two. Halfway through each run of 180 s, whole machines were lost: half had their processes killed, and half were cut off. Pairs are the median session and the worst.

| | 120 sessions on 900 hosts of 8 slots | 1,000 on 5,000 hosts of 4 | The same, with another seed |
|---|---|---|---|
| Agents on a machine; cores in use on the median one | 9; 5.0 | 50; 4.0 | 50; 3.8 |
| Workers in a session; in all | 8 to 64; 6,120 | 8 to 256; 18,000 | 8 to 256; 18,000 |
| Commands a second offered to each | 20,000 | 1 | 1 |
| A step; a worker's shard | 16 KiB every 0.2 s; 8 MiB | 1 KiB every 2 s; 1 MiB | The same |
| Start to the first correct step | 6 / 9 s | 6 / 24 s | 5 / 34 s |
| Commands a second | 19,988 / 19,928 | | |
| A step's wait: p50 | 25 / 47 ms | 7 / 37 ms | 7 / 35 ms |
| … p99, which of 90 steps is the slowest | 0.27 / 1.8 s | 0.25 / 2.4 s | 0.24 / 8.7 s |
| Machines lost; their hosts; sessions that ended | 2; 18; 15 | 4; 200; 132 | 4; 200; 123 |
| From the loss to the error | 1.0 / 5.5 s | 1.4 / 6.3 s | 1.4 / 6.2 s |
| … to the next correct step, with no standby | 8 / 10 s | 8 / 13 s | 8 / 14 s |
| Wrong answers; errors in other sessions after the loss | 0; 0 | 0; 0 | 0; 0 |
| Starts that got `FleetFull` and were tried again | 0 | 2 | 2 |
| Moves away from a live session | 122 | 0 | 5 |
| The benchmark's verdict | Passed | **Failed** | **Failed** |

Both larger runs fail the benchmark, because two sessions of over 200 workers did not find their slots within its 10 s, although the fleet had room. Such a search now goes on, as 500 agents on one machine have shown.
In the last run it also counted three sessions as struck and not serving again. They served to the end, and only an unused replacement was on a lost host. But each had one step of over 8 s, and we do not know why. Crowded cores alone give such steps on one machine, and a lost replacement does not.

The 122 moves lost no step, but each cost a set-up. No host was slowed on purpose, though nine shared each machine's cores. [A likely cause](a-share-of-cores-looked-like-a-slow-host.md) is mended, but the run has not been repeated.

Machines with no cores to spare did not hold these loads, in trials on ten. With 14 agents of 8 slots on each, steps fell up to 7 s behind. With 78 agents and 100 commands a second, starts of over 64 workers kept failing with `HostLost`.

One session with TLS, on simulated hosts of 8 slots within one 32-core machine. One run each.

| Workers | 16 | 64 | 144 | 256 |
|---|---|---|---|---|
| Start; first sum | 0.2; 0.02 s | 0.4; 0.04 s | 0.7; 0.12 s | 1.3; 0.35 s |
| From a worker's kill to the error; from a host's freeze | 0.01; 5.0 s | 0.01; 4.9 s | 0.02; 5.1 s | 0.02; 5.1 s |
| The idle store's cores | 0.01 | 0.03 | 0.05 | 0.09 |
| Descriptors: store; controller, after a scatter | 32; 35 | 92; 107 | 192; 163 | 332; 219 |

Alone on ten such machines, 256 workers on 32 hosts joined in 2.2 s. When two of the hosts were cut off, the error came after 5.1 s, and new workers had joined 2.2 s later.

`oarlock status`: from one of the 101 machines, 5,000 idle hosts took 4.5 and 5.7 s. With 4% lost, they took 6.5 and 6.8 s,
so the aim of 5 s is **missed**. No sound host was called lost.
