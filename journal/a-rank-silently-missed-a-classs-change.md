# A rank silently missed a class's change

**Found by.** A reading of the decoder, by a model, which saw it once.

**How it showed.** After `on(0).send(Model)`, a global that failed to unpickle on rank 1 left the two ranks with different values, and no error.

**Cause.** Ranks outside the subset get the change in a command of its own, whose errors were swallowed.

**Fix.** That command fails on a rank that has used the class. Reporting every failure would have broken a program whose class can be loaded on only one host. So a
rank that has not used it remembers the error, and raises it if a scatter or a message gives it an object of the class.

**Tests.** `test_a_rank_that_cannot_take_a_subsets_change_says_so` and `test_a_rank_need_not_load_a_class_until_it_is_given_an_object`, in tests/codec/test_class_changes.py.
