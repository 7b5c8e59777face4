# A failed call's change lands in a later step

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A class's methods read a constant and a dict. The constant changed, and the first call to bring it lacked its input. The next step's second stage brought it, and the step saw both values.

**Cause.** A call stores nothing if one of its arguments fails, but the controller notes the change when it issues the call.

**Still open.** Doubting every such change would refuse healthy steps. The constants would have to go ahead of the call, in a definition.

**Test.** `test_a_change_whose_first_call_lacked_its_input_splits_no_later_step`, an expected failure.
