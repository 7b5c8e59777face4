# A library skipped a class's set-up on workers

**Found by.** An independent check of 0.6.0's fixes, run by a model, for lists in one dict. Comparing with 0.5.0 showed it for any list or dict. 0.5.0 was right in all of these.

**How it showed.** A library's `__init_subclass__` put each new class in a list, which the library emptied as it set them up. If the controller had done that, a worker never did.

**Cause.** [The correction of registries](a-subclass-took-its-parents-key.md) made each of a worker's tables match the controller's. A stage of work is each process's own.

**Fix.** `_codec/stages.py` looks at a table that has the class only on the worker, unless the controller has it under another key that the class could have chosen. If the hook has no branch, the class was once there on the
controller too. If the library has code that removes entries from that table, it may have been. In both cases the worker leaves the class where its own hook put it, and adds it to no table of a later stage.
Nor does it add the class to a table that code outside the hook fills by a constant key, as in `state["ready"].add(cls)`. Keys that the class chose, and entries that displaced another class's, are still corrected.

**Fixes that failed.**

- For sets, any key that the hook's code mentions was taken for a stage. A check, run by a model, found a class left under the default of `kinds[kind or "text"]`, and out of the sets of its tags.
- A hook that seemed to read neither keywords nor methods was not corrected at all. That served every stage that was tried. Another such check found hooks that pass `**options` to a helper, or read the library's own
  state, listing classes under their defaults. It was undone.
- Undoing the correction for all lists was rejected: `if "step" in vars(cls): plugins.append(cls)` would again miss every script's class.

**Open.** On the controller, a class that opted out of a list, or was disabled, looks the same as one that was set up and removed. Python keeps no record of the keyword. So where the library can remove entries, it stays in the
list on workers, as in 0.5.0. A refusal there would stop every library with a list of pending classes, whose answers are right.

For the same reason, a class that a branch puts in `steps["final"]` is missing there if the hook lists it elsewhere too and other code adds to that list, or if the branch has another side and the library can remove entries.
An independent check, run by a model, found those among 186 generated libraries. 0.5.0 was wrong in 156 of them, and in all that are still wrong. Dropping the rules for later stages and computed keys left 58 wrong, but skipped the
set-up again in libraries that 0.5.0 served, so they stay.

A stage is not recognized if it is a value in a dict, if the class moves on from a computed key to another, or if the hook has a branch and the code that empties the list does not name it. 0.5.0 was right there, but had
wrong every registry whose key is a keyword or a method. An inner table that a corrected entry leaves stays behind, empty, since the hook may have made it on the controller too.

**Tests.** `test_a_library_sets_up_on_workers_a_class_that_it_has_set_up_on_the_controller` and those after it, in tests/codec/test_registries.py.
