# A kept value could not be deep

**Found by** a review of the fix for kept values' identity, by a model.

**How it showed.** `put(keep=True)` refused tuples nested 400 deep, which a plain `put` takes.

**Cause.** Finding the first equal tuple took three Python frames for each level.

**Fix.** It uses a list in place of recursion.

**Test.** `test_a_kept_value_may_be_nested_as_deeply_as_any_other`, in tests/commands/test_whole_values.py.
