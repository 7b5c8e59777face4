# A reloaded module's lambda brought new constants to old code

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A module of `py_modules` was edited and reloaded while its session lived. A round trip of 7 gave 700.

**Cause.** [Globals are compared](a-lambda-mixed-two-versions-constants.md) only for edited modules, and those were listed only as a session started.

**Fix.** A function's own file is also looked at when its code is first sent.

**Cost.** Two `stat`s for each such function.

**Test.** `test_a_reloaded_modules_lambda_brings_no_new_constant_to_old_code`.
