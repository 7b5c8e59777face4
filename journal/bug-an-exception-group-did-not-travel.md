# An exception group with its own constructor did not travel

**Found by** an independent review of the change to the reducers, run by a model.

**How it showed.** For the subclass in Python's manual, `CommandError.exception` was None, and `get` raised `TypeError`.

**Cause.** The new reducer passed `args` to the built-in `__new__`, but a group's `args` are whatever its subclass's `__new__` took.

**Fix.** A group is made from its message and its exceptions, and gets its `args` afterwards.

**Test.** `test_an_exception_group_with_its_own_constructor_travels`, in tests/commands/test_whole_values.py.
