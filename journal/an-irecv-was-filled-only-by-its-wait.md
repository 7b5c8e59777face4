# An `irecv` was filled only by its wait

**Found by.** A comparison with gloo, run by the model that was fixing the backend.

**How it showed.** A message had been read while the rank waited for another tag. Its `irecv` left the tensor as it was until `wait()`, which then overwrote
whatever the program had put there. With gloo it is filled without one.

**Cause.** Such a message has its own memory, and the copy was part of the wait.

**Fix.** The copy is part of matching the message with its receive.

**What still differs.** With two ranks on gloo, `send` and then `barrier` leave the receiver's tensor filled, though torch requires a wait. Here it was not yet, in 1,996 of 2,000
tries: messages and collectives take different paths. A `send` that waited for its receiver would deadlock programs in which both ranks send first, so it was not built. The manual lists the difference.

**Test.** `test_an_irecv_whose_message_came_early_has_it_without_a_wait` in conformance/test_backend_forms.py.
