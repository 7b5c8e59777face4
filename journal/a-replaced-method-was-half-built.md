# A replaced method could be called half built

**Found by.** The project's records admitted it. An independent check of commands, values and streams, run by a model, reproduced it.

**How it showed.** While one stream called `model.step()` in a loop, another replaced the method 200 times, and 142,064 calls raised `TypeError`.

**Cause.** The method went into the class with its definition, and its cells and defaults came with the next command.

**Fix.** A definition that adds a method to a class also builds it first, and fills in whatever variables are missing, with the classes that those need. Making callers wait
for the next command was rejected: an `exclusive` block can come between the two, and would deadlock.

**Test.** `test_a_method_that_replaces_another_has_its_variables_before_anybody_can_call_it`, in tests/codec/test_overlap.py.
