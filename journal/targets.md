# What stands between us and the targets

docs/benchmarks.md has the figures. This says what we know of each miss, and where that is only a guess.

| Rows | What limits it | Designs measured | Next |
|---|---|---|---|
| 2, p99 | The slowest steps are 64 sums of about 256 KiB, of which nine tenths is moving bytes between cores. About 1 ms more is waking and replying. | [islands.md](islands.md), [commands.md](commands.md) | Give slow processors smaller pieces to fold. We expect a tenth, which is not enough. |
| 3 | The same, with two workers on each processor and a switch or more in every round. | [waiting.md](waiting.md) | Pinning was up to 18% better than spreading, but fixed seats were ruinous beside a busy process. |
| 4, 5 at 8 workers | The interpreter, spread thinly over both ends. | [commands.md](commands.md) | Check and marshal arguments in C. |
| 6 at 8 workers | Two rounds of cache misses, and 2 to 3 µs of Python. | [islands.md](islands.md) | Enter the collective in C. |
| 7 at 16 MiB | Core-to-core bandwidth, on input that has left the cache. It ranged from 5.6 to 8.4 ms in one day. | [islands.md](islands.md) | |
| 8 at 512 MiB | The kernel's copies and page clearing. | [crossing.md](crossing.md) | Lend pages, with a last round to get them back. |
| 9, 10 | Memory bandwidth. Bare TCP with no checksum is short of row 10's target too. | [push-in-cache.md](push-in-cache.md) | |
| 11 | Not known. The same pair of machines gave from 55% to 92% of the link for an allreduce, and 68% to 131% for a push. | [crossing.md](crossing.md) | Measure on a steadier link, in both directions at once. |
| 12 | Two interpreters importing NumPy in turn, and a chain of forks. | [start.md](start.md) | Spare workers. |
| 13, gets | Our store is one Python thread. It was met in an earlier run, and its code has not changed. | [store-speed.md](store-speed.md), [store-throughput.md](store-throughput.md) | |
| 14, CPU | An idle worker looks around every 20 ms. That has measured from 0.93% to 1.06% of a core. | One | Look less often while idle, where nobody needs the error within 100 ms. |

[scale.md](scale.md) covers the runs on 64 to 900 hosts.
