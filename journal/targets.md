# What stands between us and the targets

docs/benchmarks.md has the figures. This says what we know of each miss, and where that is only a guess.

| Rows | What limits it | Designs measured | Next |
|---|---|---|---|
| 1 | The slowest steps are the largest. A 256 KiB sum on two hosts takes about 180 µs: about 85 as on one host, and the rest in loopback TCP, on float32 partials of twice the size. | [crossing.md](crossing.md), [waiting.md](waiting.md) | Send the start of a slice while the rest is folded. |
| 2, 3, 7 | Core-to-core bandwidth, about 7 GB/s a core, which MPI pays too. Then waking: spinning between steps took a third off p99, and we refuse its price. | [islands.md](islands.md), [waiting.md](waiting.md) | Fold straight from the neighbours' arrays, which saves one copy. Not built for allreduce. |
| 4, 5 | The interpreter: about 1.5 µs to issue a command, through three Python calls. | [commands.md](commands.md) | Issue in C, or let a call carry its own fetch. |
| 6 | Two rounds of cache misses. The timed parts of 16 KiB were 3.4 µs to post, 3 to fold, 1.7 to collect and 3.4 waiting. | [islands.md](islands.md) | |
| 8 | At 16 KiB, seven sends a worker, where a tree needs three but folds in another order. At 512 MiB we are no faster than the baseline, and have no profile. | [crossing.md](crossing.md), [channels.md](channels.md) | Gather by doubling, and fold last. |
| 9, 10 | Every byte is read twice more than MPI reads it, for the two checksums, and lands in fresh pages where the peers reuse a buffer. gloo, given a device for each worker, was ten times as fast as we had been told. | The journal's files on pushes | Reuse a freed shard's pages. |
| 11 | A push reaches 94% of the link. An allreduce does not overlap its folds with its sends. | [crossing.md](crossing.md) | Overlap them. |
| 12 | Slower than the baseline, and not profiled. We suspect the 1 MiB of slots that each worker faults in at the start, and 64 forks in a row. | One | Fault the slots in at the first collective, and fork in a tree. |

## Scale

The run on 900 hosts has not been made: no more than 9 machines could be had. [placement.md](placement.md) has
placement measured on 900 agents on one machine, and what should break first beyond that.
