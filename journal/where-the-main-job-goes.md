# Where the main job's time goes, at full size

**The question for many machines:** with 64 workers, a core each, and 64 shards of 2 GiB, which phase of the main job is furthest from the
hardware's limit, and do the machines compute, send or wait in it? One machine of 32 cores and 125 GB holds neither the shards nor the workers.
The smallest cluster that does has eight hosts of eight cores, a spare host, and a controller.

`benchmarks/main_job/` runs the job, reads every machine's counters, and prints the table.

## Before the speed work (93af1482)

One run, with TLS, on EPYC virtual machines whose traffic goes through tunnels that use their cores. Those are slow: bare TCP from the controller to a
host carried 0.39 GB/s, and a round trip took 2 ms. Only the controller had the checkpoint. Its disk held 32 GiB, so the file of 128 GiB was 99.9% holes,
and **no time on disk was measured.** Every byte was still read, hashed, sent and compared. Shares are percentages of all cores, until 90% of the hosts
had finished: computing / kernel, which includes sending / disk / waiting. What is missing from 100 was stolen by other machines.

| Phase | Took, s | Limit, s | Half / 90% / last host | Hosts | Controller | Waiting for |
|---|---|---|---|---|---|---|
| Start | 0.78 | About 0.1 | 0.62 / 0.65 / 0.65 | 2 / 4 / 0 / 93 | 7 / 4 / 1 / 86 | Templates, and round trips |
| Load | 613 | 355 | 612 / 613 / 613 | 1 / 3 / 0 / 93 | 5 / 17 / 0 / 69 | 155 s for the controller to read the file, and then its link |
| Worker killed: start | 0.48 | About 0.1 | 0.33 / 0.34 / 0.34 | 4 / 10 / 0 / 82 | 4 / 3 / 0 / 93 | Round trips |
| Worker killed: load | 36 | 0 | 36 / 36 / 36 | 1 / 1 / 0 / 98 | 5 / 67 / 0 / 27 | The controller, which hashes what the hosts hold |
| Host silent: start | 6.2 | About 1 | 5.9 / 6.0 / 6.0 | 1 / 1 / 0 / 98 | 1 / 1 / 0 / 98 | The verdict, after 5 s |
| Host silent: load | 168 | 44 | 168 / 168 / 168 | 1 / 2 / 0 / 93 | 4 / 25 / 0 / 66 | 55 s of hashing, and then one host's 17 GB at 0.15 GB/s |
| **All, with three first steps** | **826** | **About 400** | | | | |

The limit of a load is its bytes over the bare link's rate. That of a start is a guess from a fork and some tens of round trips, and for a silent host from one second of suspicion.

| Steps, beside 20,000 commands a second | Rows of 8 KiB | Wait, ms | In its sums | Way out and back | A worker ran |
|---|---|---|---|---|---|
| The middle tenth | 1.7 | 479 | 462 | 17 | 418 |
| The slowest of 30 | 8 | 972 | 936 | 36 | 875 |

These links cannot carry a step every 40 ms, so one came every 2 s. The same exchanges on bare sockets in C (`benchmarks/roofline/sockets.py`, 40 steps back to back, not the same
steps) had medians of 671, 1,120 and 1,252 ms with three settings. So the steps measure the tunnels, and say nothing of Oarlock. Workers spin while they wait, which counts as running.

**There is no tail, and hosts wait for 93% of the time or more.** All hosts finish a load within a second, since they share the controller's link evenly. After a silent host, the last was the spare, which had all the work.
So the cure is in how they coordinate: send while hashing, never hash what hosts hold, fill a link to one receiver, and do not wait for a verdict to prepare the next session.

My wrong guess was that a cluster would show where a step's time goes. One machine with network namespaces does that better.

## After the first speed work

**The question:** did sending while hashing, pins and early replacement bring each phase near its limit at full size, and which is now furthest from it?

One run of the same job, on as many machines, at 469461b6 with the all-to-all's change. The links drifted: the controller's carried 0.40 GB/s for minutes, and bare TCP to one host 0.15 just after.

| Phase | Took, s | Before | Limit, s | Half / 90% / last host | Hosts | Controller | Waiting for |
|---|---|---|---|---|---|---|---|
| Start | 1.5 | 0.78 | About 0.1 | 0.94 / 1.13 / 1.13 | 1 / 5 / 1 / 88 | 4 / 6 / 0 / 82 | Templates, and round trips |
| Load | 452 | 613 | 344 | 451 / 452 / 452 | 1 / 5 / 0 / 89 | 8 / 22 / 0 / 54 | The controller's link |
| Worker killed: start | 0.58 | 0.48 | About 0.1 | 0.39 / 0.42 / 0.42 | 4 / 10 / 0 / 84 | 5 / 4 / 0 / 91 | Round trips |
| Worker killed: load | 0.87 | 36 | 0 | 0.87 / 0.87 / 0.87 | 28 / 4 / 0 / 65 | 7 / 4 / 0 / 89 | Not traced; hosts compute for a third of it |
| Host silent: start | 1.8 | 6.2 | About 1 | 1.40 / 1.44 / 1.44 | 1 / 3 / 0 / 95 | 2 / 2 / 0 / 96 | A second of silence |
| Host silent: load | 52 | 168 | 43 | 52 / 52 / 52 | 1 / 4 / 0 / 92 | 6 / 14 / 0 / 80 | The spare's 17 GB, at 0.33 GB/s |
| **All, with three first steps** | **512** | **826** | **About 390** | | | | |

**The job is now within 1.3 times its limit,** which counts 0.40 GB/s. There is still no tail. The machines' host stole 16% of the controller's time during the first load.

What is left is mostly that load's first 160 s, in which the link carried 0.16 GB/s. The controller's counters show why: it read 415 GB for a file of 137, so each byte three times, and two of those passes
ran at the start, with half of its cores in the kernel. The file was four times its memory. On a real disk those passes would cost more than they did on holes.

The middle tenth of 30 steps took 700 ms, of which 684 were sums and 16 the way out and back. The slowest took 3,041, of which 1,056 were behind the one before. Those measure the tunnels, as they did before.
