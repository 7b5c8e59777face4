# `set_up` could not restore a kept value

**Found by** an independent check of clients' records, run by a model. 0.7.0 has it too.

**How it showed.** `set_up` and the latest update restored the same weights, which their saver had released. After one killed worker, every `set_up` got `Unavailable`, and no session served again.

**Cause.** Only an update's restores used the supervisor's claim. `set_up` asked under the saver's.

**Fix.** A restore in `set_up` uses the latest update's claim, if that already has the value. So nothing else that it restores is kept.

**Cost.** A look-up for each restore in `set_up`.

**Test.** `test_set_up_can_restore_a_released_value_that_the_latest_update_keeps`.
