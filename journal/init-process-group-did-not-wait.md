# `init_process_group` did not wait for the other ranks

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Under `oarlock run`, rank 0 prepared a file before `init_process_group`, and rank 1 read 1 row of its 30
afterwards.

**Cause.** Only subgroups had to agree on something, their stream, so only they waited.

**Fix.** A script's default group begins with a barrier that has a label of its own. An exchange through the store would hang when
another rank is still in a collective of the previous group. The barrier is a mismatch there, at once.

**Test.** `test_init_process_group_waits_for_every_rank` and `test_a_rank_that_skips_to_the_next_default_group_is_a_mismatch` in
conformance/test_run.py.
