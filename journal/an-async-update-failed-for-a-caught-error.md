# An `async` update failed for an error that it had caught

**Found by** an independent check of the supervisor's fixes, run by a model. No release had it.

**How it showed.** `fn` caught a `TaskGroup`'s error, or one that a helper had raised for a `CommandError`, and fell back. Or a task caught the error, and was cancelled later. The update failed, where 0.7.0's succeeded.

**Cause.** [The proof of a catch](an-update-took-a-raised-error-for-caught.md) follows the error's last frame to a caller that has returned. A coroutine's frame forgets its caller.

**Fix.** An error that has reached a coroutine on the update's loop can only be caught, or end a task. So it was caught if that loop has dropped no error at all: every failed task or future was awaited, no callback raised, and no task was cancelled while it handled an error.

**A fix that failed.** It looked only for a task that had ended with this error. A cancellation in a `finally` replaced the error, and half an update served.
An independent check of the new rule, run by a model, found two more ways to that: a bare `asyncio.Task`, and a task that swallows such a cancellation. So the loop now looks at every task before each of its steps.
That check also crashed Python 3.12.1 with an eager task, whose `get_coro()` must not be called once it has finished.
Another found that the look hung `run_coroutine_threadsafe`, whose future it took for asyncio's: `test_a_thread_may_run_a_coroutine_on_an_updates_loop`.

**Checked** with 900 random nestings of tasks, groups, gathers, threads and context managers, on Python 3.11, 3.12 and 3.13. Each update succeeded exactly when it had caught the error.

**Cost.** A callback for each future of that loop. An `fn` that catches only a wrapping error and also drops an unrelated one still fails, since nothing shows that they are unrelated. So does one that catches it on a loop of its own. The changelog has the upgrade step.

**Tests.** `test_an_async_update_may_catch_an_error_that_another_wraps` and `test_an_update_fails_with_its_command_though_another_has_seen_the_error`.
