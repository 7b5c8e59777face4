# A class's constant arrived as two objects

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** With `Mode.TRAIN = Marker()`, `mode is Mode.TRAIN` was false on a worker, and a global table missed that key.

**Cause.** A class's data is pickled apart from the call.

**Fix.** Each simple object in a class's data has a uid, by which a worker remembers it weakly. Another class that holds it, or a call that names the class and captures it, sends the uid
and its state, and gets the worker's object if that still has this state (`_codec/constants.py`). The first version went by the object's place in one class, and missed a second class that held it.

Always taking the class's object was rejected. The worker may have changed it, and then `send(setattr, Stats, "tally", Stats.tally)`, the documented way to reset it, would
do nothing. A list, a dict or an object that holds one still arrives as two: a global must be a fresh copy, and the class's data must last.

That part is open, and the two promises cannot both hold for one object. Giving the global the class's own dict was tried. `Model.table is TABLE` then held, but a program that resets its workers
with `Model.table = dict(TABLE)` counted on from the old value, in silence. Refusing once the two differ would stop the same program, which follows the manual.

A second attempt gave the call the class's own dict or list only while that equals the controller's, as for simple objects. The expected failure then passed. But the first command that
writes ends the sharing: of two equal commands that set `TABLE[key]`, the first saw one object and the second two. And `SIZES.append(1)`, on what the manual calls a fresh copy, changed `Net.sizes` for good. It was not kept.

No rule can do better. After a command that sets `Model.table["n"] = 1`, the next must find that in `Model.table`, which belongs to the worker, and not in `TABLE`, which is a fresh copy. So they are two objects.
Refusing every such call would stop programs that only read the list, whose answers are right.

**Tests.** `test_a_classs_constant_is_one_object_with_an_argument_a_global_and_a_default`, the one after it, and `test_a_constant_that_two_classes_hold_is_one_object`, in tests/codec/test_class_changes.py.
