# Changes inside what a class holds were not sent

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** After a class's first use, workers kept the old contents of a dataclass's `default_factory`, a named tuple's default, an enum member's
attribute, an object under `staticmethod` and a `partialmethod`'s arguments, and the old bases. There was no error.

**Cause.** Whether an attribute could change was judged by its name and outer type, and all of these counted as constants.

**Fix.** `_codec/contents.py` walks through the wrappers that it knows to be fixed, and takes everything else for mutable. Those objects are hashed for each
command. The guard now also watches a class's bases, its tables, its enum members and its methods' attributes. Each attribute of a member is versioned by
itself, so changing one leaves what workers keep in the others.

Asking the pickler whether it had met a list or a dict was rejected: a function's own pickle is made of those. A dataclass's `__repr__` holds a set, which
would have made every dataclass cost a hash, so `_compat` names it as a cache.

**Test.** `test_a_change_inside_anything_that_a_class_holds_is_sent`, in tests/codec/test_class_changes.py.
