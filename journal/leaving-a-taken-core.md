# Leaving a core that a foreign thread holds

## The problem

With more workers than cores, `serve` fell seconds behind on a virtual machine that had other work and steal time. We suspected that stolen time looked like a
[contended core](sharing-cores.md), and sent the whole group to sleep.

**That guess was wrong.** We counted what each wait did, while one session took the variants in turn. With up to four of 32 cores stolen, under 4% of sums
began in that mode, and without it the median wait grew from 118 ms to 782. Plain sleeping was worse too. Those runs had uncontrolled neighbours, and we could not get much steal time without them.

The cause that we could repeat was one busy loop. A worker that found its home taken stopped going there, but did not leave it. Linux saw an even load, and
left it behind the loop until the group slept. With the contended mode off, one loop on a 4-core host took the median wait from 22 ms to 1,209.

The figures below are from quiet 32-core Zen 3 virtual machines.

## Without a foreign thread, waiting is not the limit

Steps a second, back to back, with TLS. Each is the mean of four turns of ten steps. The contended mode's share of sums rounded to 0.0%, and at most 0.5% began away from home.

| 8 workers on each host | 2 hosts of 2 cores | 8 hosts of 4 cores |
|---|---|---|
| As it was | 56.2 | 25.8 |
| No contended mode | | 25.7 |
| Short turns always | 55.3 | 23.3 |
| Spinning for 20 ms, and not 5 | | 25.0 |
| Never avoiding a home | 55.1 | 26.3 |
| Yielding at every look | 55.1 | |
| Yielding only to a member that is late, or every 50 µs | 54.0 | 25.3 |

The last made 4 to 10 times fewer yields. None was kept.

## What we kept

After 7 ms of long yields, a worker moves to another team's core, and its teammates to different ones. If that is taken too, it tries the next, and after 24 ms the
contended mode takes over. We cannot tell a foreign thread from a teammate's backlog or a hypervisor, so a false alarm must be cheap: the first absence is about 34 ms,
and it grows to about a second only while the home is lost again.

`serve` with TLS and 16 workers on 2 hosts, with only this changed. Three alternating runs of 150 steps, so a p99 is rough. Times are ms.

| Cores a host; loops on the first | p50 before | After | p99 before | After |
|---|---|---|---|---|
| 4; 1 | 80, 53, 53 | **22, 24, 21** | 615, 491, 400 | **83, 57, 54** |
| 8; 1 | 19, 18, 16 | 18, 20, 15 | 67, 69, 34 | 162, 61, 35 |
| 2; 0 | 26, 27, 24 | 26, 26, 21 | 72, 67, 114 | 72, 72, 61 |

A 16 KiB sum in µs, by `benchmarks/sharing.py neighbour`. Three alternating runs of 0.8 s, sorted:

| Workers, loops, cores | 0.6.0 | Now |
|---|---|---|
| 8, 1, 2 | 245, 743, 763 | **176, 184, 195** |
| 8, 1, 8 | 49, 51, 54 | **31, 33, 40** |
| 8, 1, 4 | 68, 77, 79 | 70, 72, 76 |
| The same, with the loop in another scheduling group | 102, 106, 115 | 90, 96, 98 |
| 8, 2, 4 | 94, 100, 102 | 96, 98, 99 |
| 8, 3, 12 | 21, 22, 22 | 20, 22, 24 |
| 16, 1, 10 | 60, 71, 73 | 65, 70, 74 |
| 2, 1, 2 | 25, 27, 28 | 28, 29, 37 |
| 2, 0, 2 | 10, 10, 12 | 12, 12, 13 |
| 6, 6, 4 | 550, 561, 780 | 456, 460, 540 |
| 8, 2, 2, in other groups | 405, 437, 576 | 447, 463, 1,265 |
| 8, 16, 10 | 126, 139, 142 | 144, 147, 164 |
| 16, 16, 10 | 1,224, 1,443, 1,658 | 1,534, 1,568, 1,921 |

Where every core is taken, moving cannot help, and three of those four medians are 6 to 9% worse. We have not found why two workers alone took about 2 µs longer.

## What we did not keep

The first three were tried only on the noisy machine.

| Option | Result |
|---|---|
| Leaving after one long yield | Workers avoided their homes in 77 to 96% of sums, and the median wait was 1.6 to 1.9 times as long. |
| Forgetting long yields more slowly | Better in one run of four, and worse in three. |
| Seeking a home as soon as contention ends | 8 workers beside 16 loops took two to three times as long. Now they stay for 0.2 s. |
| One map of taken cores for the host, with teams formed anew | Not built. It would part two leaders on one core, but each false alarm would make every host plan again. |
