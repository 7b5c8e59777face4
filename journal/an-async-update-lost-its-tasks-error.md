# An `async` update lost its task's error

**Found by.** An independent check of the supervisor, run by a model, suspected it. Eighteen shapes of `fn` were then tried.

**How it showed.** `fn` waited for its loads with `asyncio.wait`, and read no result. They had failed, and `update` returned success. So it did when `fn` returned while a task was still pushing, and when `fn` was a generator, of which nothing ran.

**Cause.** An error counted as caught once it had been raised in one of `fn`'s tasks. `asyncio.run` only logs an error that nobody reads, and cancels the tasks that are left.

**Fix.** The update's loop notes its futures. An unread error that came from Oarlock fails the update, as does a task that is left inside a call which issues. A generator function is refused.

A further check found three gaps, now closed: an error inside a group, one of a blocking call in `to_thread`, and a call inside an asynchronous generator. A coroutine that an `async fn` returns is now run too.
That made `update` raise the `CancelledError` of a timeout, or of a gather that was left. A cancellation no longer counts as an error.
A `gather` that `fn` returned was still cancelled, and a list of coroutines or a generator never ran, with no error. The first is now awaited, and the others raise `TypeError`.
An independent check, run by a model, found that this skipped a task which had already failed, and that nobody saw a `gather`'s own unread error. Both now fail the update.

**What was not done.** Failing for every task that is left would break an `fn` that starts a progress report, and waiting for them would hang it. So a task that is left anywhere else is cancelled, as Python documents.

**Cost.** The loop is asyncio's own, whatever the program's policy.

**Tests.** `test_an_update_fails_with_a_task_whose_outcome_it_never_reads`, `test_an_update_that_yields_is_refused`, `test_a_future_that_an_async_update_returns_is_awaited` and `test_an_update_that_returns_work_which_nobody_runs_fails`.
`test_an_update_may_leave_a_gather_of_fetches` first passed without its fix, because a variable kept the gather alive.
