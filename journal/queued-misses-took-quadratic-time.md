# A queue of unloadable commands took quadratic time

**Found by** earlier entries of this journal, and an independent check of what they had left open, run by a model.

**How it showed.** With a group's sum after each, 500 commands that nobody could load took 2 s, and 2,000 took 21 s.

**Cause.** Each message, and each group's collective, lists the misses that are not settled. The controller's word that they are waited behind the whole queue.

**Fix.** A slow stream already reads ahead for frees. It now takes that word from them at once. It is only sent once every worker has finished those commands, so its place in the order does not matter.
The list then holds only the last moments' misses.

**What was weighed.** Having each group remember what it had compared would not have helped messages, which go one way.

**Test.** `test_commands_that_nobody_could_load_are_settled_ahead_of_a_long_queue`.

**Cost.** None.
