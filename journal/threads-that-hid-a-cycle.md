# Threads' sums hid a cycle of commands

- **Found by** an independent check of the rule for other threads, run by a model.
- **How it showed.** Each rank's command waited in `recv` for the next, while a thread of each kept doing sums. No error came.
- **Cause.** The monitor kept one date of hope for each stream. Whatever the threads did for anybody renewed it, and so the command's too. A thread that only sent to a third rank did the same.
- **Fix.** While a command waits, its stream's other threads have a hope of their own. It passes only to the waits that those threads serve.
- **Tests.** `test_sums_of_every_ranks_thread_hide_no_cycle` and the two that follow it, in tests/health/test_other_threads.py.
