# A failed call's change landed in a later step

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A class's methods read a constant and a dict. The constant changed, and the first call to bring it lacked its input. The next step's second stage brought it, and the step saw both values.

**Cause.** A call stores nothing if one of its arguments fails, but the controller notes the change when it issues the call.

**Fix.** A new constant always goes ahead of its call, in a definition. Two shortcuts had skipped that, and both are deleted: one for a class that also has a mutable variable, and one for an only stream whose constants keep changing.
Doubting the change afterwards would have refused healthy steps.

An independent check of this fix, run by a model, found that a `Ref` in a variable, which had failed on one rank, now split the definition and ended the generation. Such a variable now raises where it is used, as a withdrawn one did. Keeping its old value on that rank would have mixed two.

**Cost.** A call that changes a constant is two commands. See [the costs](what-the-fixes-of-0.8-cost.md).

**Test.** `test_a_change_whose_first_call_lacked_its_input_splits_no_later_step`.
