# One client's leaving cancelled another's result

**Found by** an independent check of commands, depths and `aio`, run by a model.

**How it showed.** Two tasks awaited one waiting command during a third's push. One was cancelled, and the other got `CancelledError`.

**Cause.** Only fetches in the line counted as wanting the result, and not those behind `aio` calls.

**Fix.** An await counts from the moment that it starts.

**Cost.** None.

**Test.** `test_a_task_that_leaves_withdraws_nothing_from_one_whose_fetch_is_behind_other_calls`.
