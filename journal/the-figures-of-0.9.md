# The figures of 0.9.0

**The question:** where does 0.9.0 stand against its targets, just before its release? No layout of `serve` meets its target, nor do requests. Recovery at full size misses its two by a tenth or less.

Every run is here, in order. They are from five Zen 3 virtual machines of 32 cores, one for each table unless it says otherwise. *Stolen* is the seconds for which a machine's cores, in all, waited for their host during a run.
∞ means that steps failed. [The manual](../docs/benchmarks.md) has the first three tables' medians. The runs under the later headings came after it was written.

## `serve --rewrite`, beside Intel MPI

This is 104675910, which lacks one later change to checksums (e7414aa41). Each system had three turns of 750 steps. A trial of 4 s chose Intel MPI's unpinned setting, with a p50 of 8.6 ms against 8.7.

| 16 workers on 2 hosts of 8 cores | TLS | Plain | Intel MPI |
|---|---|---|---|
| p99, ms | 23.1, 23.6, 22.3 | 25.7, 21.1, 16.8 | 23.3, 19.6, 18.8 |
| p50, ms | 7.8, 8.4, 7.5 | 7.4, 7.2, 5.9 | 8.7, 8.8, 8.1 |
| Worst, ms | 26, 31, 26 | 73, 23, 22 | 32, 23, 42 |
| Steps a second | 120, 115, 126 | 129, 138, 173 | 104, 121, 129 |
| Cores | 16.3, 16.3, 16.2 | 16.2, 16.3, 16.2 | 17.0, 17.0, 17.0 |
| The way out and back, 8 KiB, ms | 1.18, 1.10, 1.05 | 1.16, 1.11, 0.97 | |
| … 224 to 256 KiB | 2.23, 2.24, 2.11 | 1.93, 1.71, 1.29 | |
| Stolen, s | 0.2, 0.0, 0.1 | 2.7, 0.3, 0.0 | 0.7, 0.1, 0.0 |

With TLS we have 1.18 times Intel MPI's p99 and 0.98 times its steps, where the targets are 1 and 1.25. The way's targets are 1 and 1.5 ms. Without TLS, we make 1.23 times its steps.

The crowded layouts ran on a second machine, where Intel MPI had only 250 steps. Trials of 2 s on the first machine chose its settings, all of which sleep.
Pinned, pinned and tuned, and only tuned made 33.8, 31.8 and 29.4 steps a second on 2 × 2 cores, and 19.9, 19.9 and 21.4 with 64 workers.

| | 2 hosts of 2 cores: TLS | Intel MPI | 64 workers on 8 hosts of 4: TLS | Intel MPI |
|---|---|---|---|---|
| p99, ms | 66.9, 58.5, 64.0 | ∞, ∞, ∞ | ∞, 1,174, ∞ | ∞, ∞, ∞ |
| p50, ms | 16.8, 14.9, 18.9 | ∞, ∞, ∞ | ∞, 212, 2,921 | ∞, ∞, ∞ |
| Steps a second | 56.9, 66.5, 48.2 | 28.0, 41.4, 37.6 | 12.0, 27.1, 17.9 | 22.2, 32.0, 28.9 |
| Failed steps | 0, 0, 0 | 152, 131, 141 | 572, 0, 127 | 182, 135, 169 |
| Cores | 2.6, 2.4, 2.8 | 4.8, 4.8, 4.8 | 29.3, 31.6, 31.2 | 31.3, 31.9, 31.8 |
| Stolen, s | 0.0, 0.0, 1.3 | 0.0, 0.0, 0.0 | 128, 5.3, 35 | 28, 1.5, 3.4 |

On 2 × 2 cores we make 1.6 times its steps, against a target of 2, and miss the p99 of 50 ms. Our runs with 64 workers lost more to the host than Intel MPI's did, so [they were repeated](#64-workers-again).

## Requests

`oarlock bench requests --duration 2` ran between those turns, on 8 hosts of 3 cores with TLS. Under 0.8 s was stolen from each run.

| A second | 1 replica | 32 replicas |
|---|---|---|
| Requests from tasks | 11,053, 12,554, 11,757 | 5,824, 6,105, 6,206 |
| Requests from threads | 4,775, 4,434, 4,933 | 2,768, 2,957, 3,060 |
| Steps of mixed requests | 6,264, 6,785, 7,750 | 4,119, 4,355, 4,338 |

So 32 replicas carry 49 to 53% of one's rate. The targets are 10,000 a second and 80%.

## Recovery at full size

`oarlock bench recovery --workers 16 --size 1GiB --computes` on ffa56402c, with five hosts of five cores and four slots, TLS and links of 10 Gbit/s. The two cases took turns. Times run from the fault.

| | A worker is killed, with a shadow | A host goes silent |
|---|---|---|
| **To the next correct step** | **105, 84, 109 ms** | **10.29, 9.46, 9.62 s** |
| Target | 100 ms | 9.3 s |
| Steps lost | 1, 1, 0 | 106, 107, 96 |
| Quiet p99, ms | 57.1, 46.2, 44.9 | 42.9, 42.3, 46.8 |
| The run's p99, ms | 65.9, 50.0, 53.4 | ∞ |
| The new session has started, s | 0.59, 0.51, 0.70 | 1.34, 1.41, 1.59 |
| … has loaded | 1.43, 1.47, 1.42 | 7.08, 6.27, 6.40 |
| … is set up | 9.40, 8.55, 10.15 | 10.25, 9.43, 9.58 |
| Stolen, s | 2.4, 0.5, 0.2 | 1.1, 0.2, 0.3 |

In the first column the new session is the next shadow. The run's p99 stays within 1.2 times quiet, where the target allows 2.
A silent host's 4 GiB take 1.4 to 1.7 times their link's time, where the target allows 1.25, and that is the whole miss.

## PyTorch, against 0.8.0

These are two of the three scripts of `make bench-pytorch`: `small_sums.py`, and `compare.py --models smollm2 --systems oarlock intel --hosts 1 2 --repeats 1`. gloo was not run.
The commits took turns on a busy host. Both first runs met our time limit of 90 s before they finished with two hosts.

| 8 workers | a39b8d9 | ffa56402c |
|---|---|---|
| Stolen, s | 207, 40, 19 | 150, 23, 0.2 |
| Tokens a second, one host | 9.3, 11.8, 20.1 | 13.3, 20.5, 21.6 |
| … over Intel MPI's, in the same run | 1.00, 1.02, 0.99 | 1.02, 1.04, 1.02 |
| Tokens a second, two hosts | none, 11.0, 11.4 | none, 10.7, 20.2 |
| … over Intel MPI's | none, 1.02, 1.04 | none, 1.06, 1.00 |
| `oarlock.allreduce` of an array of 8 KiB, µs | 14.9, 22.9, 11.8 | 25.9, 10.3, 9.7 |
| … of a tensor | 32.4, 35.3, 22.6 | 63.2, 24.2, 21.4 |
| `dist.all_reduce` | 21.0, 22.3, 16.2 | 53.9, 16.5, 15.3 |
| … with `async_op` | 119, 114, 72 | 170, 85, 64 |
| The functional `all_reduce` | 342, 335, 248 | 422, 272, 224 |

Only the ratios to Intel MPI share a run's conditions. They show no loss, and both versions are level with it. The other rows follow the stolen time too closely to show a gain.

## 64 workers again

Each run has 250 steps, with TLS and rewritten inputs. The first two columns ran after each PyTorch run above, as `oarlock bench serve`, which waits 10 s for late steps.
The last two took turns on a fifth machine, as `rack-64`, which waits 2 s.

| | a39b8d9 | ffa56402c | 91d42bd61 | Intel MPI |
|---|---|---|---|---|
| Stolen, s | 341, 17, 12 | 0.4, 4.0, 0.1 | 9.3, 14.6, 14.5 | 10.1, 6.7, 8.0 |
| p99, ms | No result in 40 s, 4,027, 3,098 | 213, 1,555, 261 | ∞, ∞, ∞ | ∞, ∞, ∞ |
| p50, ms | none, 2,727, 2,637 | 93, 1,009, 81 | 2,047, 5,049, 4,321 | ∞, ∞, ∞ |
| Steps a second | none, 33.5, 35.5 | 32.8, 26.0, 34.4 | 18.3, 19.9, 17.9 | 21.7, 19.5, 17.0 |
| Failed steps | none, 0, 0 | 0, 0, 0 | 21, 83, 52 | 171, 170, 161 |
| Cores | none, 31.7, 31.8 | 30.7, 31.5, 28.7 | 31.4, 31.0, 31.2 | 31.6, 31.7, 31.6 |

In the two runs with almost no stolen time, no step failed and the p99 was 213 and 261 ms, against a target of 100. With 4 s stolen or more, the load fell behind.
In turns of equal length we made 0.84 to 1.05 times Intel MPI's steps, so the manual's 0.62 probably overstates its lead. The target of 2 is far off either way.

Steps a second did not rise since 0.8.0, whose two results were at least as good in spite of more stolen time. **These runs do not rule out a loss there.** That needs turns on a quiet host. [Those](the-limit-of-64-workers.md) showed none, and replaced the manual's figures for 64 workers.
