# A thread's coroutine fails unseen in an update

**Found by** an independent check of the fixes to updates, run by a model. 0.7.0 has it too.

**How it showed.** `load_checkpoint` raised in a coroutine that `run_coroutine_threadsafe` ran. The program waited for its future but never read it, and the half-made update served.

**Cause.** Probably that asyncio reads the task's error to copy it to that future, which does not record whether anybody reads it there.

**Open, and not tried,** for lack of time. The loop could watch that future's `result` and `exception`.

**Test.** `test_an_update_fails_for_the_unread_error_of_a_coroutine_that_a_thread_ran`, an expected failure.
