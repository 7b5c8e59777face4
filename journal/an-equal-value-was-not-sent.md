# A change to an equal value did not arrive

**Found by.** An independent check of the clients, run by a model.

**How it showed.** After `Model.config.scale = 100.0`, which had been `100`, workers still multiplied by the integer, and overflowed.

**Cause.** A worker keeps its copy of a simple object in a class's data while that is like the one that arrives. They were compared with `==`, which takes 1 for 1.0 and `True`, and 0.0 for -0.0.

**Fix.** `are_same` compares types and signs too. The test of whether another stream could notice a variable's new value had the same flaw, and uses it as well.

**Test.** `test_a_change_to_an_equal_value_in_a_classs_constant_arrives`, in tests/codec/test_class_changes.py.
