# What the fixes of 0.6.0 cost

77c5e31 (0.5.0) and 093f4e8 took turns on an otherwise idle 32-core AMD EPYC virtual machine. Each cell has every run, in order. No step failed, and every answer was right.

| Measure | 0.5.0 | With the fixes |
|---|---|---|
| `bench serve`, 16 workers on 2 hosts, 250 steps: p50, ms | 8.4, 7.5, 7.5 | 8.2, 8.0, 8.8 |
| … p99, ms | 25.3, 24.9, 24.2 | 23.5, 25.1, 25.2 |
| `bench commands`, 8 workers: thousands of sends a second | 855, 548, 432 | 338, 294, 222 |
| … with the slowest form of a script's code | 76, 76, 82 | 40, 59, 61 |
| … round trip, µs | 12, 17, 13 | 20, 21, 23 |
| `bench recover --size 128MiB`, s | 0.19, 0.20, 0.21 | 0.22, 0.21, 0.21 |
| … with kept shards | 0.16, 0.16, 0.16 | 0.17, 0.17, 0.16 |
| `bench store`: thousands of gets a second | 40, 40, 38 | 35, 38, 36 |
| `restart()` of 8 workers with `preload=["torch"]`, to the first answer, s | 0.15, 0.12, 0.18* | 2.4, 3.1*, 2.8* |
| A second `load_checkpoint(keep=True)` of 1 GiB from the page cache, s | 0.03, 0.03, 0.10* | 0.26, 0.57*, 0.44* |
| A sum of 32 KiB on 8 workers, µs | 24, 27, 63* | 26, 102*, 33* |
| `get` of a tensor of 256 MiB, s | 0.26, 0.23, 0.28* | 0.24, 0.86*, 0.53* |

\* The hypervisor held the machine's cores back for 15 to 25 s in all during that run, so the last two rows show no clear cost.

Commands pay for following the controller's directory and path, for a second look at the lease, and for knowing their `exclusive` block. The shares were not measured apart, and
a `statx` call for each command was added after these runs. Restarts pay for importing
a preload again, and loads for hashing again. Both of those caches were deleted because no test of their staleness could be complete.

## The later fixes

0f2e57f and 84ea21f took turns on another such machine, which was slower that day. No step failed.

| Measure | 0f2e57f | 84ea21f |
|---|---|---|
| `bench serve`, 16 workers on 2 hosts: p99, ms | 25.6, 29.5, 22.9 | 27.6, 24.7, 23.7 |
| `bench commands`: thousands of sends a second | 198, 155, 177 | 171, 162, 172 |
| … of calls | 84, 99, 88 | 87, 61, 78 |
| … with the slowest form of a script's code | 28, 25, 31 | 34, 31, 29 |
| 64 bytes sent and sent back between two workers, µs | 33, 26, 23 | 37, 38, 40 |

Messages pay for being paired and dated.

77c5e31 and 8701f88, which has all of them, then took turns on a quiet one. No step failed.

| Measure | 0.5.0 | 8701f88 |
|---|---|---|
| `bench serve`: p99, ms | 26.1, 25.0, 25.3 | 29.4, 24.6, 25.2 |
| `bench commands`: thousands of sends a second | 632, 712, 629 | 259, 240, 259 |
| … round trip, µs | 14, 12, 15 | 31, 20, 23 |
| `bench recover --size 128MiB`, s | 0.20, 0.18, 0.19 | 0.24, 0.24, 0.25 |
| `bench failover`: longest gap, ms | 58, 57, 57 | 60, 78, 69 |

77c5e31 and 89e644b then did the same. No step failed.

| Measure | 0.5.0 | 89e644b |
|---|---|---|
| `bench serve`: p99, ms | 24.3, 25.1, 23.9 | 25.0, 24.1, 24.4 |
| … cores | 6.6, 6.6, 6.3 | 11.6, 6.7, 6.7 |
| `bench commands`: thousands of sends a second | 720, 703, 866 | 160, 251, 256 |
| … of calls | 246, 284, 301 | 124, 121, 127 |
| … round trip, µs | 14, 15, 9 | 21, 18, 17 |
| … p99 of a step that is written in the script, ms | 3.7, 3.5, 3.8 | 6.8, 5.5, 7.2 |
| `bench recover --size 128MiB`, s | 0.21, 0.19, 0.18 | 0.24, 0.25, 0.22 |

77c5e31 and 053d9bb took turns last. That still set a context variable for each command, which has since been undone. No step failed.

| Measure | 0.5.0 | 053d9bb |
|---|---|---|
| `bench serve`: p99, ms | 25.4, 24.9, 24.8 | 24.2, 24.2, 24.5 |
| … cores | 6.5, 6.5, 6.4 | 7.0, 7.2, 7.0 |
| `bench commands`: thousands of sends a second | 490, 859, 728 | 257, 252, 236 |
| … of calls | 180, 256, 273 | 99, 130, 107 |
| … round trip, µs | 18, 12, 14 | 24, 23, 22 |
| … p99 of a step that is written in the script, ms | 2.1, 7.2, 3.6 | 16.1, 8.9, 7.0 |
| `bench recover --size 128MiB`, s | 0.22, 0.19, 0.18 | 0.24, 0.22, 0.23 |
