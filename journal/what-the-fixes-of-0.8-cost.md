# What the fixes of 0.8.0 cost

8476d75 (0.7.0) and b9654c5 ran alternately, three times each, on an otherwise idle virtual machine with 32 EPYC cores. All runs are given, in order. The machine sped up over them, so compare by position.

| | 0.7.0 | b9654c5 |
|---|---|---|
| `bench serve`, 16 workers on a rack of 2 hosts with TLS: p50, ms | 10.8, 10.2, 10.7 | 10.7, 11.0, 10.3 |
| p99, ms | 33.6, 29.9, 29.4 | 29.2, 29.1, 29.9 |
| Steps a second, back to back | 100, 104, 108 | 100, 105, 96.1 |
| Cores used | 5.89, 5.60, 5.66 | 5.87, 5.83, 5.68 |
| `bench beside` there: a fetch, GB/s | 0.145, 0.524, 0.588 | 0.533, 0.538, 0.459 |
| p99 of steps beside it, ms | 38.3, 27.8, 31.7 | 30.4, 25.7, 30.2 |
| A push, GB/s | 0.562, 0.839, 0.937 | 0.767, 0.847, 0.930 |
| `bench commands`: sends, thousands a second | 262, 276, 317 | 256, 291, 313 |
| Calls | 160, 151, 181 | 151, 186, 158 |
| Sends with a dataclass | 94, 125, 145 | 99, 116, 125 |
| Sends with an enum | 107, 113, 148 | 114, 138, 93 |
| Round trip, us | 24.7, 17.9, 15.5 | 25.7, 18.0, 15.5 |
| `bench store`: gets, thousands a second | 35.1, 33.0, 37.0 | 29.9, 35.2, 37.1 |
| `benchmarks/saved.py --mib 64`: 250 pages saved, ms | 307, 250, 257 | 280, 292, 306 |
| Restored, ms | 766, 760, 676 | 895, 746, 741 |
| A value's move with 2 copies, ms | 98.6, 107, 93.6 | 103, 101, 95.3 |

No step failed. Every pair of ranges overlaps, so three runs show no cost, though small saves may be a tenth slower.

Paths that the fixes changed were timed in the same way, on 2 local workers, as the mean of a loop that ends with `sync()`:

| | 0.7.0 | 10bd7ac | Mostly from |
|---|---|---|---|
| A `step()` of two sends, us | 26.5, 26.6, 23.4 | 44.2, 45.8, 43.3 | [Steps' numbers](a-value-keeps-to-its-step.md) |
| A round trip of 512 bytes between workers, us | 5.5, 5.3, 5.7 | 6.2, 6.5, 6.8 | The same |
| That from a pool's job | 92, 90, 86 | 191, 173, 174 | [Jobs' messages queue](a-threads-message-outlived-its-command.md) |
| A `put` of 5,000 rows of one array, ms | 5.9, 6.9, 7.6 | 43.7, 36.8, 39.1 | [Looking for overlaps](views-arrived-apart.md) |
| Saving those with `axis`, ms | 108, 98, 99 | 393, 333, 323 | That, and the checks of cuts |
| A closure's call, once a class with a dict is in use, us | 50, 47, 50 | 72, 57, 62 | [Second names](a-shared-object-arrived-as-two.md) |
| A method's call with a depth, us | 290, 151, 424 | 200, 208, 220 | |

The later fixes were timed against the earlier ones in the same way. `serve` had 16 local workers.

| | b53191a | 92798b4 | Mostly from |
|---|---|---|---|
| `bench serve`: p50, ms | 5.08, 4.82, 4.38 | 5.37, 4.92, 4.70 | |
| p99, ms | 17.9, 18.1, 17.9 | 18.0, 17.9, 18.3 | |
| Steps a second, back to back | 252, 270, 249 | 251, 271, 270 | |
| A plain send, us | 4.6, 3.0, 2.9 | 3.9, 3.2, 3.3 | |
| One whose function reads a dict | 10.0, 8.8, 7.1 | 12.3, 7.6, 8.3 | |
| One whose function calls a helper | 41, 25, 21 | 54, 38, 29 | [Freeing its cycle](a-helper-function-kept-dropped-values.md) |
| One that changes a method's constant | 104, 115, 78 | 163, 162, 163 | [Its definition](a-failed-calls-change-lands-in-a-step.md) |
| A `step()` of two sends | 49, 44, 43 | 47, 50, 49 | |
| An `exclusive` block, and a send on another stream | 96, 130, 133 | 128, 118, 95 | |
| A call, and a use of it on another stream | 35, 59, 41 | 45, 38, 34 | |
| A sum of 64 bytes | 3.2, 4.1, 3.0 | 3.3, 2.7, 2.6 | |
| With a depth, a call and its `get` | 172, 190, 184 | 251, 203, 207 | [Refs' twins](a-dropped-ref-passed-a-line.md) |
| A call and its `fetch`, in a line of thousands | 461, 653, 607 | 853, 718, 842 | The same |
| A `put` of an array and its 5,000 rows, ms | 603, 614, 571 | 795, 682, 691 | [Exact overlaps](disjoint-crops-passed-for-overlapping.md) |
| Starting and closing 8 workers, ms | 766, 776, 709 | 840, 829, 785 | Not known |

And all of them against 0.7.0:

| | 0.7.0 | 53fc0e1 |
|---|---|---|
| `bench serve` on the rack with TLS, where no step failed: p50, ms | 11.7, 10.6, 10.1 | 10.2, 11.1, 11.1 |
| p99, ms | 29.9, 32.2, 25.3 | 28.6, 35.2, 32.6 |
| Steps a second, back to back | 105, 92.2, 98.8 | 95.0, 88.6, 92.3 |
| A call and its `get`, us | 21, 20, 15 | 20, 28, 29 |
| That with a depth | 178, 159, 173 | 222, 252, 212 |
| A call, and a use of it on another stream | 46, 34, 50 | 59, 73, 55 |
| A send whose helper reads a `Ref` | 24, 30, 17 | 30, 41, 42 |
| A pool's job on a worker | 156, 165, 164 | 203, 192, 190 |
| A sum of 8 MiB in place, ms | 1.7, 1.8, 2.2 | 1.5, 1.9, 1.5 |
| That on a worker with a signal handler | 1.9, 1.5, 1.6 | 2.5, 3.1, 2.7 |

The column of causes is from reading, since the fixes were not timed one by one. PyTorch, vLLM, restarts and drains were not timed.
Each bug's own entry has what it cost in availability, formats and protocol.

## From 8b8816b to 443ed55

Three alternating runs of each, on a quiet machine of 32 cores. The first table is in microseconds, with 4 local workers, and its later commit is 34bbd4a.

| Operation | Before | After |
|---|---|---|
| A call and `get` | 25, 20, 21 | 27, 36, 16 |
| The same with a depth | 379, 224, 224 | 344, 240, 216 |
| One that reads a class's list | 153, 155, 137 | 189, 199, 131 |
| One whose import fails | 281, 268, 167 | 749, 801, 483 |
| One that uses another stream's result | 162, 125, 314 | 221, 151, 355 |
| An `exclusive` block, then another stream's call | 228, 222, 397 | 250, 199, 411 |

Only the failed import is outside the noise, though another stream's result was slower in each pair.

| `serve` | 0.7.0 | 443ed55 |
|---|---|---|
| 16 workers on the rack, with TLS: steps a second | 98, 104, 77 | 102, 113, 101 |
| Its p99, ms. No step failed. | 30, 31, 31 | 29, 28, 37 |
| Four local sessions of 8 workers on 6 cores: the worst median, ms | 21, 17, 23 | 18, 15, 18 |

The last row was to follow up [two overloaded runs](the-large-runs-faults-on-one-machine.md) in which 0.8.0 fell further behind. Neither version fell behind here. In [later runs](healthy-overload-on-0.8.md), both did, by like amounts.
