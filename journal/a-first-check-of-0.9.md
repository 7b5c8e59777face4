# A first check of 0.9

0.8.0 listed 28 ways to get a wrong answer or lose data, and six scripts showed more. Fixing them case by case had not converged, so each kind got a rule. This entry says what was checked afterwards, what that cost, and what is left. Every check was run by a model.

## Where the list stands

Two rows are open, each after a real attempt: [what a later session's code reads](pinned-arrays.md), and [the objects of a class that was dropped](a-class-that-is-defined-again.md).
Eighteen lines are what no runtime can see. [Other models tried to break those proofs](trying-to-break-the-proofs.md), mostly by reading, and narrowed two.

**The guess that rules would shrink the source was wrong again,** as [in 0.7.0](why-the-rules-did-not-shrink-the-source.md). It grew by 1,694 lines.
The rules for calls and for shared state took out about 700, and those for supervisors about 170. But a lease on the store, changes of key, pins, flushes, signals and `oarlock release` had no old code to replace.
A search for unused names found next to nothing to delete.

## What the checks found in the new code

| Check | Find | Outcome |
|---|---|---|
| A record of clients under faults: 44 runs with TLS and 357 faults | A cancelled `replace()` left replicas on two checkpoints, in two ways. | [Fixed](pinned-checkpoints.md) |
| The same | A `recover()` between another caller's tagged stages ended the generation. | Fixed, but for one listed case |
| [A review of the replaced tests](checking-the-tests-that-0.9-replaced.md) | Nine were weaker. One hid a new wrong sum, after a change to `sys.path`. | All restored, and the bug fixed |
| [Ordinary programs](ordinary-programs-on-0.9.md) | Classes of pydantic, attrs and transformers were refused beside a second stream. | Fixed; two smaller cases are listed |
| A second record, at 68cc73a1: 22 runs and 202 faults | Pinned arrays left three right programs unable to recover. | [The rule was taken out.](pinned-arrays.md#why-it-was-taken-out) |
| `make chaos`, on overloaded cores | A slow handshake passed for silence, as in 0.8.0. | [Fixed](a-slow-handshake-passed-for-silence.md), at a listed cost |

Neither record had 64 workers, large arrays, PyTorch or a slow round trip. Two small finds have no fix and no row:

- A link that moves during a *first* load raises "changed while it was being read", though no file changed. Resolving it before the read would avoid that.
- If `aio.recover()` is cancelled and the session then ends, asyncio logs that an exception was never retrieved.

**What found the most** was a reader who had not written the rule. Each author's own right programs passed. The costliest refusals were those that come only after a fault.

## Other runs

| Run | Commit | Result |
|---|---|---|
| `make chaos` | 68cc73a1 | 150 of 150 |
| `make vllm` | 267a8e95 | 45 passed |
| `make demo`, in a fresh clone | 68cc73a1 | Ran |
| [Programs that earlier versions got wrong](old-programs-on-0.9.md) | 818f445c | No regression |
| CI's script | 62da793d | Failed: a new test imported psutil, which only the working copies had. That test also needs `nft`, which CI now installs. |
| CI's script | 7e11bf01 | Two of 6,738 tests failed, as below. |
| CI's steps, in two fresh clones side by side | 475315ee | Lint, 6,743 tests, 865 of conformance and docs, and 18 of upgrades passed. |

- **A trainer got no signal, and lost its save.** The relay polled the ranks' standard input, to tell it from a compressor's pipe. A script that ended between two polls left it unknown. That was so in the one failure of 96 runs under load, and in no other.
  Each rank now records it, and 320 of 320 passed. By reading, a script that later puts a pipe on its own descriptor 0 is no longer followed, so its trainer counts as one that reads a pipe. The agent still polls, for when a relay is lost.
- **A push that should crawl ended in 60 ms.** The near host can take every chunk before the slow connection claims one. That is right, and a probe saw it in five of six repeated pushes. The test now also pushes a value that has no other route.
  A review found all its assertions kept, but noted that either push may now be the one that crawls.

`make sanitize` was not run, although C changed, and nor was the suite on two cores.
One test raced between two true reports of one failure, in 6 of 24 runs, and now takes either.

## What the rules cost in speed

0.8.0 and 68cc73a1 took turns on an otherwise idle 32-core EPYC virtual machine. `serve` had 16 workers on 2 hosts of 8 cores, with TLS, for 30 s. No step failed.

| Three runs each | 0.8.0 | 68cc73a1 |
|---|---|---|
| `serve`: p99, ms | 30.0, 30.0, 31.7 | 33.1, 31.0, 29.8 |
| p50, ms | 10.2, 10.4, 11.1 | 11.9, 10.5, 10.5 |
| Steps a second | 104, 104, 93 | 95, 102, 94 |
| Cores used | 5.6, 5.7, 6.0 | 6.4, 5.8, 5.7 |
| 8 local workers: sends a second, thousands | 271, 232, 265 | 315, 251, 266 |
| Calls a second, thousands | 150, 132, 140 | 204, 151, 149 |
| A round trip, µs | 18, 29, 19 | 17, 30, 23 |

The ranges overlap, so no change is shown.

An earlier comparison, with e73cfe93, met a busy host: its cores waited for 7 to 89 s in each minute's run. The p99 was 530, 456 and 140 ms for 0.8.0, and 2,720, 203 and 285 ms for the new code. Its worst run fell behind the load.
Those figures say only that stolen time multiplies a step's wait many times over, which is worth a look of its own. In the same runs the store made 19,000 to 29,000 gets a second on either version, and 64 workers started in 0.23 to 0.38 s.
