# A swap that a step starts in the background splits it

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A request started a task that swapped inside `exclusive`. The swap came between the request's stages.

**Cause.** The task inherits the step, so its `exclusive` block passes for the step's own, which neither waits nor refuses.

**Still open.** Nothing shows whether the step awaits that task. Waiting could hang, and refusing would break a step that swaps on purpose, through a thread.

**Test.** `test_a_swap_that_a_step_starts_in_the_background_does_not_split_it`, an expected failure.
