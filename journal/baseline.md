# The baseline

Commit `6f5b857`, tagged `baseline`: pipes and TCP, plain Python and NumPy, XXH3 checksums, and C only for the
heartbeat. `"auto"` meant pipes. The main test suite was written after it, so it has the bugs that
[flaws.md](flaws.md) lists.

`oarlock bench serve --duration 3`, one run each, on a 32-core EPYC virtual machine that other work was loading
(load average up to 35). docs/benchmarks.md has it measured beside today's code.

| Layout | p50 | p99 | Steps a second, back to back | Commands a second |
|---|---|---|---|---|
| 8 workers | 37 ms | 88 ms | 34 | 19,839 |
| 16 workers | 921 ms | 1,534 ms | 19 | 13,414 |
| 64 workers | 51 of 75 steps never returned | | 1.7 | 1,267 |
| 16 on 2 simulated hosts | 5,846 ms | 9 of 75 never returned | 3.8 | 4,072 |
| 64 on 8 simulated hosts | 55 of 75 never returned | | 1.0 | 961 |

A profile of the 8 workers said what to build next:

| Share of samples | Where | Became |
|---|---|---|
| 46% | Sleeping and waking in `poll` inside a reduction | Islands, and yielding before sleeping |
| 23% | `readv` and `writev` | Shared slots |
| 10% | NumPy folding bfloat16 | Native folds |
| 7% | Frame headers, checksums and allocation | The native codec, and reused scratch memory |
