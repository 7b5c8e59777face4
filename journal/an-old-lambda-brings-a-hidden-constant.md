# An old lambda brings a hidden constant to new code

**Found by** an independent check of [an earlier fix](a-configured-global-met-new-code.md), run by a model.

**How it shows.** After an edit and a `restart()`, a sent module's old lambda scales by the old constant, and the workers' new function divides by the new one. 7 comes back as 0.07.

**Cause.** `check_globals` compares only names that the worker's module already has, and `likeness` describes a function by its code alone.

**Why it is open.** It was found too late to test a fix, and none was tried. Refusing a name that the worker lacks, and describing closures and defaults, should close it.
The second needs care, since a decorator's state differs between processes.

**Test.** `test_a_lambda_of_older_code_brings_no_hidden_constant_to_new_code`, an expected failure.
