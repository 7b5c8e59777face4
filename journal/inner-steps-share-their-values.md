# Blocks inside one step shared their values

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** Requests had a block each, inside a batch's block. One skipped its `send`, and the later answers shifted.

**Cause.** An inner block had the outer one's number.

**Fix.** Every block has its own number. This was first put off, since a helper that wraps one stage in a block can then no longer send to the outer block's next stage.

**Gentler rules that were weighed on paper.** Letting a value pass between a block and one inside it still gives a request the value of a task that it started.
Letting it pass unless the inner block has calls for both ends fails because that block's second call may not exist yet when its first one sends. Until then it makes the helper's calls exactly.

**Tests.** `test_a_send_that_is_skipped_in_an_inner_step_shifts_nothing` and `test_inner_steps_pass_their_own_values_and_leave_the_outer_ones`.

**Cost.** That helper's value is refused at once, with the remedy. 0.7.0's manual did not mention inner blocks.
