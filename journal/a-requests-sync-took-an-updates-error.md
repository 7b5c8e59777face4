# A request's `sync` took an update's error

**Found by.** An independent check of clients' records, run by a model.

**How it showed.** A request called `sync` after its `use` block, and got the error of an update's swap. In 0.7.0 the update then succeeded.

**Cause.** On a session that `current()` had never returned, every thread counted as the update's.

**Fix.** There, a thread that is older than `fn`'s call counts as a request's. Newer ones still count as the update's for `sync`, but nothing that they read makes the update succeed.

**Cost.** A `sync` in a lasting pool that `fn` uses can raise an earlier request's error, unless the job has a copy of `fn`'s context.

**Test.** `test_a_sync_after_a_block_gets_its_own_error_and_leaves_the_updates`.
