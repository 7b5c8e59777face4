# A hard limit left no descriptor to answer with

**Found by** an independent check of the store, run by a model.

**How it showed.** With both limits lowered to what a running store used, a new client timed out, and no limit was named.

**Cause.** The spare descriptors are only a gap between the soft and the hard limit.

**Fix.** Each listener also holds enough descriptors for one connection, and gives them up to refuse it in words. They are opened early, so their numbers are under any limit at which the process can still run.

**Test.** `test_a_store_whose_hard_limit_is_lowered_to_what_it_uses_names_the_limit`, in tests/store/test_store_under_load.py.
