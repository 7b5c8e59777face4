# Arrays, tensors and exceptions lost part of their state

**Found by** independent checks of commands and from outside the project, run by a model.

**How it showed.** A tensor subclass lost the scale in its `__slots__`, and a worker computed 100 for 50. An array's `copyreg` reducer was ignored. NumPy's `AxisError` arrived unable to print itself, and a subclass of
`FileNotFoundError` with its message doubled.

**Cause.** Four reducers of our own, two of them for exceptions, each took `vars(value)` for the whole state, and each had its own idea of when a class pickles itself.

**Fix.** `_codec/attributes.py` has the one test and the one way to read and restore state, slots included. One reducer serves exceptions, as values and as failures. It starts from the built-in base's own `__reduce__`, which
knows of an `OSError`'s file name. Leaving slots to pickle would not do: it drops those of arrays and exceptions too.

**What it costs.** A slot that cannot be pickled now stops its array or exception from travelling, as such an attribute always did. Dropping it in silence was the bug.

**Tests.** tests/commands/test_whole_values.py, and `test_a_subclass_keeps_its_slots` in conformance/test_tensor_state.py.
