# A class's attributes arrived in another order

**Found by.** An independent check of public bug reports and other versions, run by a model.

**How it showed.** Code that walks `vars(cls)`, as a declarative pipeline does, gave 20 on a worker and 11 on the controller.

**Cause.** Constants are set first, and data last, since unpickling it may need the methods.

**Fix.** The order of the names travels with the class, and the worker restores it after each update. It does so in the class's own dict in one native call, because
deleting and setting each name would let another stream find a method missing.

**Test.** `test_a_classs_attributes_keep_their_order`, in tests/codec/test_class_changes.py.
