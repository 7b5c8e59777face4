# A command that nobody could load hid another rank's hang

- **Found by** an independent check of a record of requests, run by a model. 0.5.0 did not have it.
- **How it showed.** Rank 0 hung. The next command could not be unpickled on any worker, and a sum followed it. There was no error but the `CommandError` in 30 s. Only the command timeout ends it.
- **Cause.** The others stop in the barrier that keeps a swap from applying on some workers only (bug-a-swap-applied-on-some-workers.md). That makes no claim on a rank that has yet to reach it, and they never get to the sum, which would.
- **Open.** With `abs` in place of the sum, and long work in place of the hang, the program is healthy and must live. The two differ only in the body of a function that no worker has run.

| Option | Why not |
|---|---|
| An ordinary barrier | It was one at first, and ended sessions that had a slow rank. |
| One that makes a claim once a later command is queued | It would end the healthy program above, which 0.5.0 ran. Not built. |
| No barrier | Sums over two versions of a model, which is worse than either. |

- **Tests.** `test_a_value_that_nobody_can_load_hides_no_hang` in tests/transfer/test_unloaded_values.py is an expected failure. The one before it is the healthy program.
