# An `exclusive` block that had ended excused a change in a step

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A task that had been started inside `exclusive` later brought a class's change in a step's second stage, and the step saw both versions.

**Cause.** The task's context still held the block, and nothing asked whether it was open.

**Fix.** Only an open block counts.

**Test.** `test_a_caller_from_an_exclusive_block_that_has_ended_brings_no_change_into_a_step`.

**Cost.** None is known. It was not timed.
