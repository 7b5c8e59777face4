# Old weights answered after new ones

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** With three replicas and no fault, a caller of `current()` saw the new weights, and its next requests got the old ones.

**Cause.** Updated replicas stayed closed until half were ready. But closing one does not stop a request that got it from `current()` earlier, and that replica was updated first.

**Fix.** Replicas that were ever lent go last, and requests switch to the updated ones before the first of those is changed. If none is updated yet, the switch is published before `fn`'s `exclusive` block ends.

**Not enough.** The order alone mends only the first update. During it `current()` lends another replica, so after a few updates all may be lent. Whether a loan is still open only decides the order,
since a thread may have handed its session on.

**Cost.** Where over half of the replicas have been lent, fewer than half may take requests for part of an update. Programs that only call `use` see no change.

**Tests.** `test_an_update_is_shown_before_a_request_that_holds_its_session_goes_on`, `test_the_session_that_current_gives_is_updated_last`, and the seeded orders of tests/fleet/test_supervisor_orders.py, which now also lend.
