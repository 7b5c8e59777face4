# A named tuple that 0.7.0 saved keeps its stored class

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** In a later run, `isinstance` with the script's unchanged class is false, as in 0.7.0. The fields are right.

**Cause.** Probably the check of the order of fields misses a tuple that the pickle holds only once.

**Open, and not tried.**

**Test.** `test_a_named_tuple_of_format_1_gets_the_next_runs_class`.
