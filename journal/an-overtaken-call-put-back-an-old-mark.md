# An overtaken `aio` call had its step refused

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** In a random mix where a class changed only inside `exclusive`, a few `aio` steps in each run were refused for bringing a change.

**Cause.** A trace of the marks showed it. An overtaken call is captured again, and kept if its variables are the same. It took the new definitions, but kept its old marks. The controller then believed that the workers had the older class, so the step's next call looked like a change.

**Fix.** The call takes the new capture's marks too. Three runs of 25 s then had no such refusal, against three refusals in one run before.

**Test.** `test_a_step_whose_first_call_a_change_has_overtaken_is_not_refused`.

**Cost.** None is known. It was not timed.
