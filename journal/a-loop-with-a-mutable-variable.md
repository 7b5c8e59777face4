# A loop whose class reads a mutable variable cannot be stopped

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** The call that would stop it raised `Refused` after 30 s.

**Cause.** Each command that names the class brings a fresh copy of the variable, and so runs alone.

**Open, and not tried.** Overlap would need an unchanged variable not to be sent again, which ends the promise of a fresh copy.

**Test.** `test_a_loop_whose_class_reads_a_mutable_variable_can_be_stopped`, an expected failure.
