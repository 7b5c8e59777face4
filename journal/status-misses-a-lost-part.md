# `status` missed a part that had lost every copy

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it shows.** Four hosts held four parts twice each, and two were killed. One part had no copy left, and `renew` returned False. But `status` showed nothing lacking, and `oarlock_saved_values_short` was 0.

**Cause.** An agent knows and watches only the holders of its own parts. Nobody is left to count a part that has no holder.

**Fix.** A value's parts form a ring, and each part's holders look for the next: where it last was, and failing that on all the value's hosts. Three misses in a row count. The duty moves with the copy.
The count is apart from `short_values` in the JSON, since scripts wait for that to reach 0, and no repair can mend this.

**Rejected.** Having each holder watch all the value's hosts, and ask about every value whenever one restarts, would hold up the repairs themselves. Taking turns at a fixed rate needs no trigger, and has a bound.

**Cost.** A new request, `Look`, and a field in `Keep` and `Confirm`. An agent with values of several parts asks up to 100 questions a second, so counting all of 250,000 takes 40 minutes.
A part that `drain --to` has moved is counted as missing once all the hosts that could point to it have gone, although a restore still finds it.

**Tests.** `test_status_shows_a_value_that_has_lost_every_copy_of_a_part` and `test_a_part_is_missed_after_both_have_moved_but_not_for_moving`.
