# Blocks inside one step share their values

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** Requests had a block each, inside a batch's block. One skipped its `send`, and the later answers shifted.

**Cause.** An inner block is part of the outer step, and has its number.

**Still open.** With a number each, a helper that wraps one stage in a block could no longer send to the outer block's next stage, which the manual allows.

**Test.** `test_a_send_that_is_skipped_in_an_inner_step_shifts_nothing`, an expected failure.
