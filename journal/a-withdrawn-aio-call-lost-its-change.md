# A withdrawn `aio` call lost its change

**Found by** an independent check of commands, depths and `aio`, run by a model.

**How it showed.** Behind a push, one `aio` call changed a constant from 1 to 2, and the next restored 1 and expired. The workers kept 2.

**Cause.** Whether a constant is new was decided as the call was captured, against the calls that had joined a line. The first call had not, so 1 looked like no change, and nothing was kept for a withdrawal.

**Fix.** In a session with a depth, every call that brings variables also captures them as a definition. Whether they are new is decided as it joins its line, which is its place in the order.
Recording captured calls in a third table was the other way, but a call that is then cancelled would have left that table wrong.

**Cost.** There, such a call pickles its classes' constants twice, until it has been made often enough to be repeated from a kept start.

**Test.** `test_a_withdrawn_aio_call_that_restores_a_constant_still_brings_it`.
