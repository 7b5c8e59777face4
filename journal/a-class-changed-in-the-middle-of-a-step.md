# One step saw two versions of a class

**Found by** an earlier entry of this journal, and then an independent review of the manual's caveats, run by a model.

**How it showed.** Another thread changed a class's attribute between two stages, and the step answered 101.

**Cause.** A change did not wait for a step of its own stream. A step's own later call could also bring the change.

**Fix.** A change waits for half-issued steps, for 2 s. One that cannot wait marks them, and their next call raises `Refused`. That is so for an `aio` call on the step's stream, behind which the step's rest would queue,
and for an `exclusive` block inside another stream's step. A call that would bring a change into its own step is refused, unless it is the first.

**What was weighed.** Refusing only a variable that the step had already brought would spare a class that only the last stage names. But an earlier stage can use a class through an object, without naming it.

**What stays open.** Another thread's plain command can change an object between the stages, and a class's mutable variable comes afresh with each call. Nothing shows whether either is a change.
Making all plain calls wait for the step would hang a block that waits for such a thread.

**Tests.** `tests/commands/test_steps_and_changes.py`.

**Cost.** In a session that has used `step()`, a change sets barriers even with one stream. Some steps must be issued again.
