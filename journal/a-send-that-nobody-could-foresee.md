# Waits for a `send` that nobody can foresee

**Found by** the model that was fixing failure detection, from the leads of independent checks. Each repeats on real processes, and all are open.

| How it showed | Cause | Why there is no fix |
|---|---|---|
| A `recv` was never answered, and no error came in 14 s, while the program fetched the sender's values. | A rank's own fetches and commands are its progress. | A program that saves a rank's state and then has it send issues the same commands. `test_a_ranks_own_work_among_them_is_progress` is one. |
| A `recv`, a slow push for a third rank, and then the `send`: the sender "did not start" its command. | Only a push for the sender is its progress. | A program that never sends looks the same until the push ends. `test_no_other_push_hides_a_hang` is one. |
| A `recv`, 400 commands of 200 KB for a third rank, and then the `send`: the same error. With 70 there is none. | The receiver has finished none of them, so the queue fills and the `send` cannot be issued. It is a real deadlock. | It needs a queue for each rank, or one with no bound. Not attempted. |
| Rank 0's command waited for rank 1, which waited for a value from a slow thread of rank 0. That was called a cycle, in `busy` too. | A waiting command has no hope from its stream's other threads. | Until the thread sends, it is a true cycle beside an unrelated thread. Letting `busy` excuse it would hide every deadlock in a long `busy` block. Not attempted. |

**Tests.** Three expected failures in tests/health/test_open_detection.py.
