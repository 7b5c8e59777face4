# A task's own step was refused

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A task opened its own `step()` block while the one that started it was open. Once that ended, the task's next call was refused, with the advice to open its own.

**Cause.** The new rule for callers that outlive a block required every block of the context to be open.

**Fix.** Only the innermost must be open. If an exception has ended an outer one, the call is still refused, since it may be the rest of a broken request.

**Test.** `test_a_tasks_own_step_goes_on_after_the_one_that_started_it`.

**Cost.** None is known. It was not timed.
