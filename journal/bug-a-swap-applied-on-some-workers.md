# A swap applied on some workers only

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** One worker had room for a pushed tensor's bytes, but not for the copy that it gets on arrival. `scatter` returned, the manual's swap ran on the other
worker, and every later step succeeded with a sum over two versions of the model. A module that one host lacked did the same.

**Cause.** A push is all or nothing only until its bytes are staged. Each worker unpickles them later, and skips the commands that use a value that it could not load. The steps used
the model and not that value, so nothing made them fail.

**Fix.** A worker that misses a command because it could not load something enters a barrier of all the workers that were sent that thing (`_worker/load_failures.py`). If none could load it, the barrier passes and the session lives. Otherwise
the monitor sees a skipped collective and ends the generation, with the load's traceback. The worker that is behind runs nothing in between, so no sum can mix the two states. Workers whose load succeeded do nothing new.

| What was not loaded | Who must agree |
|---|---|
| A call's function or arguments, of any size | The call's ranks |
| A value of `put` or `scatter` | The value's ranks, at its first use. If that is a command for fewer ranks, the controller first sends them all a `CHECK_LOAD`, unless it knows that all have loaded it. |
| A change to a class | The ranks of the earlier commands that named the class, which the controller lists. If workers have passed its objects on, all ranks. They must also have got equally far through the change. |

The barrier makes no claim on a worker that has yet to reach it, so a rank in long work is not called stuck. The error is sent before the barrier, so it arrives in the meantime.

**A first fix that fell short.** It covered only pushed values, among the ranks of the command that used them. An independent check of failure detection, run by a model, mixed weights with a small argument, with a class's attribute, and
with one command for each rank. Its barrier was also an ordinary wait, so a value that nobody could load ended a session in which one rank was 7 s behind.

**A second.** It left the agreement on a class's change to the command that followed. An independent check of this fix, run by a model, found that a `put` has none, that a call which the controller refuses leaves no command, that workers can fail at
different attributes, and that objects also arrive by `recv`. The agreement is now in the definition's own command, and a `put` sends the variables of classes in use ahead, as a `scatter` does.

**Fixes that were rejected.** Having `put` wait for the load, or a barrier in every `scatter`, deadlocks a program in which an earlier command waits for a later one. Loading when the bytes are staged runs imports and
`__setstate__` out of order, and misses small values. Failing the other refs that the skipped command used misses state in globals. Letting the worker go on while the controller holds answers back leaves its files and
its messages unguarded. Having it fail every command until the program has seen the error would fail good requests that were queued behind a bad one.

**What it costs.** A module that only some hosts have now ends the generation, where it was a `CommandError`. If nobody can load a command, and a rank's earlier command waits for a later one, that is a cycle of waits, which ends the generation (`test_a_call_that_nobody_can_load_ends_no_pipeline`). Going on before the answer is known would need every collective, message and reply to carry the doubt. The fix stays, since it replaces a wrong answer with an error. So does a class's change that nobody can load, if workers have passed its objects on and some rank has none.

**What is not covered.** A command that itself raises on some workers is reported as that command's failure, and what it changed elsewhere stays changed. A swap that is a separate command and a separate value for each rank is such a case too: each
value either loads on all of its ranks or on none, and nothing says that they belong together. Ending the session over any `on(0).call` with a missing module would be the only cure.

**Tests.** tests/transfer/test_unloaded_values.py.

**Why a swap for each rank stays open.** Replicas that each get a request, of which one cannot be loaded, and that then add up their counters, issue the same commands with the same function and the same shared ref, and fail at the same place.
That session must live (`test_a_request_that_one_replica_cannot_load_ends_nothing`). Only the function's body tells the two apart, and the worker never ran it.
A prototype that ended the generation over any call that a lone rank could not load mixed no weights, and failed that test.

**Why the cycle stays open.** Rank 0 cannot load a command, and rank 1 has yet to reach it, since it waits for rank 0's next `send`. If rank 0 went on, and rank 1 could load the command after all, rank 1 would first
have returned a value made from the old state. Only loading out of order could tell in time. A prototype let rank 0 go on without the barrier, and rank 1's `recv` then returned the old weights
as a success. `test_a_swap_that_a_sender_skipped_gives_a_waiting_recv_nothing_of_the_old_weights` guards against that.
