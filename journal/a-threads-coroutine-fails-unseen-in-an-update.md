# A thread's coroutine failed unseen in an update

**Found by** an independent check of the fixes to updates, run by a model. 0.7.0 has it too.

**How it showed.** `load_checkpoint` raised in a coroutine that `run_coroutine_threadsafe` ran. The program waited for its future but never read it, and the half-made update served.

**Cause.** asyncio reads the task's error to copy it to that future, which does not record whether anybody reads it there.

**Fix.** The update's loop sees that future before the program does, and has it note its error as unread until `result` or `exception` gives it out. It is then judged as a task's unread error is.
The rule can only fail more updates, and never pass one that failed before. A loop that the program runs itself is not watched.

**Cost.** An update that reads such an error only after it has returned now fails.

**Tests.** `test_an_update_fails_for_the_unread_error_of_a_coroutine_that_a_thread_ran`, and `test_an_update_succeeds_if_it_reads_the_error_of_a_coroutine_that_a_thread_ran` for the ways to read it.
