# An `irecv` was filled only by its wait

**Found by.** A comparison with gloo, run by the model that was fixing the backend.

**How it showed.** A message had been read while the rank waited for another tag. Its `irecv` left the tensor as it was until `wait()`, which then overwrote
whatever the program had put there. With gloo it is filled without one.

**Cause.** Such a message has its own memory, and the copy was part of the wait.

**Fix.** The copy is part of matching the message with its receive.

**What still differs.** With two ranks on gloo, `send` and then `barrier` leave the receiver's tensor filled, though torch requires a wait. Here it was not yet, in 1,996 of 2,000
tries: messages and collectives take different paths. A `send` that waited for its receiver would deadlock programs in which both ranks send first, so it was not built. The manual lists the difference.

**A failed attempt at that.** A barrier exchanged how many messages each member had started, and waited until its posted receives had seen them. That cured `irecv`, `send`, `barrier`
(0 stale in 200), but not an `all_reduce` in the barrier's place (198 of 200), and it broke a correct program: a `monitored_barrier` of 2 s beside a 256 MiB `isend` timed out, because
the sender's next call kept its GIL. It takes 3 ms without the change, and passes with gloo. So it was not kept. gloo gives no guarantee either: after another group's barrier, 4 of 200
tensors of 4 MiB were unfilled. conformance/test_open_backend.py shows what is left.

**Test.** `test_an_irecv_whose_message_came_early_has_it_without_a_wait` in conformance/test_backend_forms.py.
