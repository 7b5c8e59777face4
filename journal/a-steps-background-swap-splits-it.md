# A swap that a step started in the background split it

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A request started a task that swapped inside `exclusive`. The swap came between the request's stages.

**Cause.** The task inherits the step, so its `exclusive` block passed for the step's own, which neither waits nor refuses.

**Fix.** A change is a step's own only if one thread or task opened both. Any other that begins after the step's first call has the rest of the step refused. The change itself runs whole.
It does not wait for the step, which may be awaiting it.

Reading that code showed a second fault. A change counted as begun before the step had judged its first call, so a background swap that had outlived its step got `Refused` and ended the generation, though nothing had run. The step now judges first.

**Tests.** `test_a_swap_that_a_step_starts_in_the_background_does_not_split_it`, and the two after it.

**Cost.** A step that swaps in its middle on purpose, through a thread, must open `exclusive` itself.
