# What stands between us and the targets

docs/benchmarks.md has the figures. This says what we know of each miss, and where that is only a guess.

| Rows | What limits it | Designs measured | Next |
|---|---|---|---|
| 1 and 2 | The slowest steps are 64 sums of about 256 KiB, of which nine tenths is moving bytes between cores and waiting for the slowest. See below. | [islands.md](islands.md), [crossing.md](crossing.md), [commands.md](commands.md) | None that we expect to give the missing 15 to 27%. |
| 3, steps | The same, with two workers on each processor and a switch or more in every round. It is within the noise of its target. | [islands.md](islands.md), [waiting.md](waiting.md) | |
| 6 at 8 workers | Four trips between cores in each of two rounds, and 1.7 µs of Python. It was 2.21 in one run and 1.67 in the next. | [islands.md](islands.md) | Enter the collective in C. |
| 7 at 16 MiB | Core-to-core bandwidth, on input that has left the cache. We take about the same time for each byte at 16 and 512 MiB. MPI takes half as long for each at 16, so it is its figure that differs. Our profile is of 256 KiB, which is half of one of its rounds. | [islands.md](islands.md) | |
| 8 at 512 MiB | The kernel's copies and page clearing. | [crossing.md](crossing.md) | |
| 9 and 10, to 8 workers | Memory bandwidth. Bare TCP with no checksum is short of row 10's target too. | [push-in-cache.md](push-in-cache.md) | |
| 11 | The link: both ends are mostly idle. A sum is at 98% of what they carry both ways at once. Pushes ranged from 54% to 104% within an hour. | [crossing.md](crossing.md) | Measure on a real link. |
| 19 | A small broadcast's root waits for the others, and MPI's does not. Large ones read each byte once more, for the checksum. A 16 KiB round trip is half Python. | [collectives-speed.md](collectives-speed.md) | |

## Row 1 comes and goes

At `d534a68` it was 16.3 ms against 45.8, or 3.08 times better. At `d215e27`, on a machine about twice as fast, it was 8.7 against 18.2, or 2.12.
The code does not seem to be the cause: four alternating runs on a third machine had a p99 of 30, 36, 38 and 41 ms at `446aff8`, and 27, 33, 30 and 27 at `968fd52`. On the fast machine Open MPI over plain TCP
became the best peer, ahead of MPICH's 24 ms. The same change of machine helped rows 3 to 6, so not all of what they gained is ours.

An hour later, at `1dbffc7`, the fast machine had slowed by half. The p99 was then 11.4 against 30.7 and met, and steps back to back were 1.98 times the peer's and missed.
So no run of 0.3.0 has met both halves of row 1, and each half has been met.

Where a step of 29 to 32 rows spends its time on the fast machine, as medians, in ms:

| | Due, until the last worker starts | 64 sums | The way back | The same sums, back to back |
|---|---|---|---|---|
| 8 workers | 0.34 | 3.8 | 0.41 | 3.0 |
| 16 workers | 0.36 | 6.0 | 0.35 | 5.0 |
| 16 on 2 hosts, two runs | 0.70, 0.60 | 8.0, 8.8 | 0.63, 0.73 | 7.2, 7.7 |

In a profile of those sums on 2 hosts, about 40% of the samples were waiting for the slowest member, 26% were the checksumming loop, which takes the
misses on other cores' lines, 4% were the arithmetic, and 4% were Python. The kernel's two copies for TCP were 3%. Three more options were settings in a script, and have no commit. Alternating in one session, as median ms a step:

| | 16 on 2 hosts | 8 workers | 16 workers |
|---|---|---|---|
| As it is | 9.5, 9.2 | 4.2 | 7.2 |
| Pinned to neighbouring processors | 9.9, 9.3 | 4.4 | 7.5 |
| Pinned to every other one | 9.6, 9.4 | 4.0 | 7.2 |
| Two hops, which send a quarter less | 10.1, 9.6 | | |

Without handing results back, in three sessions each, steps took from 3% less to 3% more on 2 hosts, up to 6% more on 8 workers, and 5 to 6% less on 16. So the least piece that is
handed back may be too small, but that is far from closing the gap.

[scale.md](scale.md) covers the runs on 64 to 900 hosts.
