# A collective in a future's callback was summed with another

**Found by.** Two independent checks run by a model, one of PyTorch and one of the clients and collectives.

**How it showed.** Every rank started sums a and b, and then chained c to the future of a. They got b = c = 110, for 20 and 200,
with no error. A callback that waited for b hung every rank. And `work.wait()` returned while its future's callbacks still ran, so
a rank read a sum that was about to be divided.

**Cause.** Where a was unfinished, the queue's thread ran the callback, and its collective, ahead of b. Where a was done, torch
ran it at once, and it queued behind b. Tags count the order of running, so they matched.

**Fix.** Adding a callback to an unfinished future notes how many collectives have been started. Before the callback starts one,
or waits for a future, it runs those itself. Callbacks that become due meanwhile keep the order in which they were added. A work
completes after its callbacks.

**Not kept.** The first version tracked only the backend's futures and those derived from them, and missed a future that a
callback completes by hand. The second held every callback back until the earlier collectives had run, so `wait` could not cover
it. Running the queue until an awaited future is done makes the order depend on timing again, if that future is another group's.

An independent check of the fix, run by a model, got 110 again. A callback that completed a plain future set off an older callback, which went by its own, earlier count. It now goes by the later of the two
(`test_a_callback_that_another_sets_off_runs_behind_that_ones_collectives`).

**Test.** `test_a_callbacks_collective_has_one_place_on_every_rank`, `test_a_callback_may_wait_for_a_later_collective` and
`test_a_wait_covers_the_callbacks` in conformance/test_backend_order.py.
