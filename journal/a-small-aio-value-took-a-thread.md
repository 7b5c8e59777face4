# A small `aio` value took a thread

**Problem.** `benchmarks/public_calls.py` had [compared each call with 0.8.0](shortening-the-way.md), but not with its namesakes. The worst gap was `aio.put` of a small value, at about 20 times the blocking `put`, and then `aio.scatter`, at 6.
Both always went to a thread in case they had to push, and that thread was started for each call.

**Decision.** They capture their values as before. If the result is one small command that brings no class or variable, they try it on the event loop, as `aio.call` does. A scatter's values must also hold no refs.
Anything else still goes straight to the thread, since a second attempt would send its definitions twice.

These are µs for the call and a `sync`, with four local workers on a quiet 32-core EPYC, in three alternating runs. The blocking call's figure is the median of all six.

| | Blocking | `aio`, before | After |
|---|---|---|---|
| `put`, an integer | 53 | 887, 905, 782 | 376, 371, 392 |
| … 3 KB | 39 | 920, 925, 976 | 323, 371, 344 |
| … 150 KB | 90 | 967, 827, 907 | 401, 364, 362 |
| … 5 MB, which is not changed | 1,620 | 2,490, 2,190, 3,290 | 2,250, 2,700, 2,780 |
| `scatter`, integers | 164 | 1,053, 1,020, 1,234 | 395, 515, 410 |
| … 3 KB | 235 | 1,174, 1,254, 1,320 | 586, 676, 616 |
| … 150 KB | 905 | 2,063, 1,926, 2,784 | 2,038, 2,547, 2,019 |

## The gaps that are left

- **An awaited answer from local workers** takes about 200 µs more: 244 against 36 for `call` and `get` of an integer. That is most of what is left above. A thread watches shared memory for its answer, which an event loop may not do.
- **`aio.scatter` of 150 KB** takes twice as long, and did not gain. We suspect its further copy of each array, and did not measure that.
- **`torch.distributed`** was timed once, on crowded cores, against our own collectives. For 3 KB, `all_reduce` was level, at 12 µs against 11. The worst were `all_to_all_single`, at 74 against 14, and `barrier`, at 22 against 7.
