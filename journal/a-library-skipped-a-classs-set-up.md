# A library skipped a class's set-up on workers

**Found by.** An independent check of 0.6.0's fixes, run by a model, for lists in one dict. Comparing with 0.5.0 showed it for any list or dict. 0.5.0 was right in all of these.

**How it showed.** A library's `__init_subclass__` put each new class in a list, which the library emptied as it set them up. If the controller had done that, a worker never did.

**Cause.** [The correction of registries](a-subclass-took-its-parents-key.md) made each of a worker's tables match the controller's. A stage of work is each process's own.

**Fix.** The correction is there because a worker's hook lacks the class's keywords and methods. If it reads neither, the worker now leaves what it entered, but for a key in the same dict (`_codec/stages.py`).
For any other hook, it looks at a table that has the class on one side only, and that the hook's code names outright, as with `queue` or `stages["new"]`. If the hook has no branch, the class was once there on the
controller too. If the library has code that removes entries from that table, it may have been. In both cases the worker leaves the class where its own hook put it, and adds it to no table of a later stage.
Keys that the class chose, and entries that displaced another class's, are still corrected.

Nor does it add the class to a table that code outside the hook fills by a constant key, as in `state["ready"].add(cls)`.

An earlier fix, for sets alone, took any key that the hook's code mentions for a stage. A check, run by a model, found that it left a class under the default of `kinds[kind or "text"]`, and out of the sets of its tags. It is gone.

The first version of this one had only that second rule. It missed seven of eleven libraries that were written to try it, six of which 0.5.0 served: computed keys, heaps, a helper that empties the list, and a state in a dict's values.

Undoing the correction for all lists was rejected: `if "step" in vars(cls): plugins.append(cls)` would again miss every script's class.

**Open.** A class that opts out of a list by a keyword, in a library that can also empty that list, stays in it on workers, as in 0.5.0. The controller's state is the same as if it had been set up and removed, and Python
keeps no record of the keyword. With a metaclass, or a hook that reads keywords or methods, a stage is not recognized if its key is computed, if it is a value in a dict, or if the hook has a branch and the code that empties it
is not found. 0.5.0 was right there, but had the keyed registries of such hooks wrong, which are much commoner.

**Tests.** `test_a_library_sets_up_on_workers_a_class_that_it_has_set_up_on_the_controller` and those after it, in tests/codec/test_registries.py.
