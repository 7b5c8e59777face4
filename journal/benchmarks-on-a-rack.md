# Benchmarks on a rack

Every figure for `serve` on one machine came from loopback, where Oarlock needs no TLS and plans for one machine. Between machines TLS is
the default. So `make bench` now has cases whose hosts are network namespaces with addresses and cores of their own (`benchmarks/rack.py`).

These are its first figures, from one round on an otherwise idle 32-core EPYC virtual machine, while TLS still ran in tunnel processes.
Cells are p99 in ms, and steps a second back to back.

| Case | Steps | TLS | Plain | Intel MPI |
|---|---|---|---|---|
| `rack`: 16 workers, 2 hosts of 8 cores | 750 | 116; 32 | 26.7; 115 | 23.2; 119 |
| `rack-small`: 2 hosts of 2 cores | 250 | 495; 27 | 48.9; 58 | falls behind; 39 |
| `rack-64`: 64 workers, 8 hosts of 4 cores | 250 | falls behind; 7.0 | 1,042; 29 | falls behind; 28 |

With TLS, a 512 MiB sum took 1.88 times as long as plain, a 2 GiB push 2.07 times, and 128 MiB to each of 16 workers 1.53 times.

## Choices

- They are cases of `benchmarks/run.py`, and not a second driver, so the workload, the alternation, the baseline and the tables are the same code.
- Each run gets a fresh rack, in a PID namespace. No agent idles beside Intel MPI, no run finds another's kept shards, and nothing outlives a run.
- The certificates come from the commands in the manual, through the helper that `chaos/` has. The tests' namespaces are single
  pairs of hosts, written in place, so there was no helper for a bridge to reuse.

## Intel MPI's settings

Steps a second back to back. Each figure is one run of only 0.75 s, on another machine than the table above, so small differences mean nothing.
On crowded hosts all have `I_MPI_THREAD_YIELD=2` and `I_MPI_SPIN_COUNT=1`, and `I_MPI_WAIT_MODE=1` unless the row says otherwise.

| Setting | `rack` | `rack-small` | `rack-64` |
|---|---|---|---|
| Pinned | 128, 133 | 26, 28 | 10, 12 |
| Unpinned | 131, 123 | 38 | 15 |
| Pinned, no wait mode | | 30 | 12 |
| Unpinned, no wait mode | | 22 | 14 |
| Pinned, `I_MPI_ADJUST_ALLREDUCE=2` | 125 | 25 | |
| … 4 | 80 | 39 | 18 |
| … 6 | 92 | 35 | 16 |
| … 10 | 82 | 27 | 13 |
| … 11 | 83 | 24 | 14 |
| … 12 | 71 | | 13 |
| Pinned, `I_MPI_SHM=bdw_avx2`; `icx` | 99; 123 | | |

`I_MPI_THREAD_YIELD=1` did not finish on `rack-small`. On `rack-64`, 3 with a sleep of 1 µs made 8 steps a second where 2 made 23 to 27.

So with a core each it keeps its defaults, pinned or not. On crowded hosts it always has the wait mode, and its trial has four settings: pinned or not, with
algorithm 4 ("tuned") or not. The first table has it pinned for `rack`, and otherwise unpinned and tuned.

The trial used to pick by the median wait. On crowded hosts every setting falls behind, and many medians are infinite, so that could pick whichever came
first. Where all fall behind, it now picks by steps a second.

## On Zen 5

All tuning was timed on Zen 3, whose AES is slower. We guessed that Zen 5 would bring `rack` close to its target. It did not: Intel MPI gained as much as we did.
These are rounds of 750 steps on b039b3b, on an idle machine with almost no steal.

| | TLS | Plain | Intel MPI |
|---|---|---|---|
| `rack`: p99, ms | 19.1, 20.1, 19.7 | 17.3, 17.0, 17.4 | 12.5, 13.7, 14.0 |
| … steps a second | 148, 146, 159 | 166, 154, 180 | 187, 203, 212 |
| `rack-small`: p99, ms | 37, 88, 66 | 34, 44, 57 | Falls behind: medians of 2.8, 0.5 and 7.6 s |
| … steps a second | 73, 58, 50 | 98, 79, 60 | 102, 77, 45 |
| `rack-64`, one round: p50; p99, ms | 430; 1,881 | 50; 269 | Falls behind |
| … steps a second | 33.5 | 39.4 | 36.5, and 37.5 in a second run |

The machine's speed halved during `rack-small`, for all three. There Intel's trial chose *pinned* and tuned, which made 1.3 to 1.4 times our steps in the two faster rounds.
The earlier lead of 1.2 to 2.0 times was on Zen 3, over the unpinned setting, and does not carry over. Yet on both crowded racks only Oarlock has a finite p99, once the small commands run too.

## What a rack does not show

Its links have no delay and no card, and the kernel's work for a packet is done on the sender's core. With 8 hosts of 4 cores on 32, the controller shares the hosts' cores.
