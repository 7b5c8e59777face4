# `status` misses a part that has lost every copy

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it shows.** Four hosts held four parts twice each, and two were killed. One part had no copy left, and `renew` returned False. But `status` showed nothing lacking, and `oarlock_saved_values_short` was 0.

**Cause.** An agent knows and watches only the holders of its own parts. Nobody is left to count a part that has no holder.

**Why it is open.** Each holder would have to watch all the value's hosts, up to 72, and ask them all about every value whenever one of them restarts. With 250,000 values that would hold up the repairs themselves.
That was not built. The loss itself is within the promise, and the other parts go at the value's release or expiry.

**Test.** `test_status_shows_a_value_that_has_lost_every_copy_of_a_part` in tests/saved/test_repairs.py, which is expected to fail.
