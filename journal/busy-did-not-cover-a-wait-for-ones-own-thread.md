# `busy` did not cover a wait for the command's own thread

**Found by** the model that was fixing failure detection, from the leads of independent checks.

**How it showed.** Rank 0's command waited for rank 1, which waited for a value from a slow thread of rank 0. That was called a cycle, in `busy` too, so the program had no way to declare it.

**Cause.** A waiting command has no hope from its stream's other threads until they send.

**Fix.** A `send` or `recv` inside `busy` is no dead end while a thread or job that the same command started is unfinished. The runtime's own threads do not count.

**Rejected.** Letting `busy` alone excuse a cycle would hide every deadlock in a long block.

**Tests.** `test_a_command_may_wait_for_its_own_thread_through_another_rank`, and the next, in tests/health/test_needed_work.py.

**Cost.** A true cycle of messages inside `busy`, beside such a thread, is reported only when the block's time is up, like any other hang there. Silent links are timed as before.
