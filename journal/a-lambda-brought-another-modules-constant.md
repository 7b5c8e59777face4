# A lambda brought another sent module's old constant

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A module did `from settings import SCALE`, and only settings.py was edited. After `restart()`, a round trip of 7 gave 0.07.

**Cause.** [The comparison of globals](a-lambda-mixed-two-versions-constants.md) was made only for the entry of `py_modules` that had the edit.

**Fix.** An edit of any entry counts for all of that session's.

**Cost.** More lambdas are compared after an edit.

**Test.** `test_a_lambda_is_refused_if_another_sent_module_has_changed_its_globals`.
