# A swap that had issued nothing ended the generation

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** A swap's only call waited for room in a full line, and a timeout cancelled it. The generation ended for half a change. 0.7.0 went on.

**Cause.** The block counted as begun before the call had found room.

**Fix.** It begins only when the call has room, and no step has refused it.

**Test.** `test_a_swap_that_is_cancelled_while_its_first_call_waits_for_room_ends_nothing`.

**Cost.** None is known.
