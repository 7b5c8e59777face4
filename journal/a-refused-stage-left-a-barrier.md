# A split step's refused call left a barrier behind

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** An `aio` call changed a class between a step's large `send` and its `recv`, and another stream summed meanwhile. The step was refused, as it should be, but the generation then ended in a cycle of waits.

**Cause.** The refused call had already made its stream wait for the other's sum, which waited for the `send`. The revocation that would have freed the `send` came behind that wait.

**Fix.** The call is refused before it passes any barrier.

**What was left.** Revoking as soon as a step is split would refuse messages in a program that has had no error, if that step had already issued all its calls.
The change does not wait for the step, since a stream's `aio` calls keep their order, and the step's next would queue behind it. Another caller's command can still put a barrier there, which the README lists with changes between a large `send` and its `recv`.

**Test.** `test_its_refused_call_puts_no_barrier_between_its_waiting_stage_and_the_revocation`.

**Cost.** None is known.
