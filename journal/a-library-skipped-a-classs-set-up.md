# A library skipped a class's set-up on workers

**Found by.** An independent check of 0.6.0's fixes, run by a model, for lists in one dict. Comparing with 0.5.0 showed it for any list or dict. 0.5.0 was right in all of these.

**How it showed.** A library's `__init_subclass__` put each new class in a list, which the library emptied as it set them up. If the controller had done that, a worker never did.

**Cause.** [The correction of registries](a-subclass-took-its-parents-key.md) made each of a worker's tables match the controller's. A stage of work is each process's own.

**Fix.** `_codec/stages.py` looks at a table that has the class on one side only, and that the hook's code names outright, as with `queue` or `stages["new"]`. If the hook has no branch, the class was once there on the
controller too. If the library has code that removes entries from that table, it may have been. In both cases the worker leaves the class where its own hook put it, and adds it to no table of a later stage.
Keys that the class chose, and entries that displaced another class's, are still corrected.

Undoing the correction for all lists was rejected: `if "step" in vars(cls): plugins.append(cls)` would again miss every script's class.

**Open.** A class that opts out of a list by a keyword, in a library that can also empty that list, stays in it on workers, as in 0.5.0. The controller's state is the same as if it had been set up and removed, and Python
keeps no record of the keyword. A stage is not recognized if its key is computed, or if the hook has a branch and only code outside the library empties it.

**Tests.** `test_a_library_sets_up_on_workers_a_class_that_it_has_set_up_on_the_controller` and the three after it, in tests/codec/test_registries.py.
