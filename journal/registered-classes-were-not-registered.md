# A class lost its registration with an abstract class

**Found by.** An independent check of 0.5.0, run by a model, suspected it.

**How it showed.** After `Sequence.register(Rows)`, `isinstance(rows, Sequence)` was false on a worker. A script's own abstract class missed what was registered after its first use.

**Cause.** The registration is kept in the abstract class, which travels by name, and no guard watched it.

**Fix.** A class travels with the importable abstract classes that list it. They are looked for again whenever `abc.get_cache_token()` changes.

**Test.** `test_a_class_that_is_registered_after_its_first_use_is_registered_on_the_workers`, in tests/codec/test_hints.py.
