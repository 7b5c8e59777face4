# Steps that keep the GIL ended a session during a swap

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** While steps spent 0.2 s or more in calls that keep the GIL, a `put` from another thread ended the generation with "its link is silent".

**Cause.** A transfer thread needs the GIL back after each system call, and got it once for each step. A dozen calls between two keep-alives then took longer than the limit.
Only what was past the first second of one hold was excused, so many short holds got nothing.

**Fix.** The worker's Python heartbeat notes when it had to wait for the GIL. If a push is then in the worker's hands and its answer is overdue, the status table says so, and the controller
excuses that time as it does a held GIL. A thread that waits for its socket is not excused, so a dead link is still found, and neither is a receiver that is stuck while the GIL is free.

**Fixes that were rejected.** More keep-alives only move the threshold, and each costs another turn at the GIL. A thread that sends them needs the GIL too.

**Tests.** `test_steps_that_keep_the_gil_only_slow_a_push_down` and the two after it, in tests/transfer/test_slow_loads.py.
