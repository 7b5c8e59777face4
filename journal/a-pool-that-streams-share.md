# A shared pool of threads paired the sums of two streams

- **Found by** reading the code, and reproduced by an independent check of commands, run by a model.
- **How it showed.** Two streams each submitted an `allreduce` to one `ThreadPoolExecutor`. Both got 101, for 2 and 200.
- **Cause.** A thread belonged to the stream that started it, whoever gave it work. A thread that `threading` had not started belonged to stream 0.
- **Fix.** The stream goes with the work: through `ThreadPoolExecutor`, `multiprocessing.pool.ThreadPool` and, as a context variable, to an event loop on
  another thread. With several streams, a thread that `threading` did not start is refused.
- **A first version** wrapped the pools only when the second stream opened, and not a `ThreadPool`'s callbacks. A check by a model got wrong sums from
  a `submit` that was kept before that, and from a callback.
- **Tests.** `test_a_job_in_a_shared_pool_*` and `test_a_thread_of_no_known_stream_*` in tests/collectives/test_counterparts.py.

## What is left

A pool that a program makes from its own threads and queue hands work over where the runtime cannot see it. These were considered, and not built:

| Idea | Why not |
|---|---|
| Refuse a thread that has outlived its command, or whose stream is idle | A lasting thread for each stream looks the same, and is correct. |
| Give a thread the stream of whoever filled the queue that it last read | A stream's own thread that takes a batch or a buffer from a shared queue would move to another stream, and get a wrong sum where it is right today. |
| Put that stream into the collective's tag, so that members who differ get an error | An engine's thread that takes several streams' requests from a queue on one rank, and broadcasts them, is correct, and would always mismatch. |

No fix is possible that lets correct programs run. `test_a_programs_own_thread_may_sum_over_whichever_streams_items_come_first` keeps a running total of both
streams' items, which is right in any order. It puts, gets and sums exactly as the expected failure does, and only the meaning of its sums differs.
