# An update ignores a task's own unread error

**Found by** an independent check of the fixes to updates, run by a model.

**How it shows.** An `async` update's task swaps one weight, and fails to read the other's file. Nobody reads its error. The update succeeds, and the session serves one new weight and one old.

**Cause.** `_is_oarlocks` lets any other unread error pass, so that a failed side task does not replace sessions. That guess permits.

**Why it is open.** It was found too late to test a fix, and none was tried. Deleting that filter should close it, at the price of failing an update for any task's unread error.

**Test.** `test_an_update_fails_for_a_tasks_own_unread_error`, an expected failure.
