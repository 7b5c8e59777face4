# Reading a cached property reset a class's data

**Found by.** A reading of how changes to a class are found, by a model, which saw it once.

**How it showed.** The controller read a `cached_property` of an object in a class's attribute. The next command replaced the workers' copies of that object, and a count went 1, 2, 1.

**Cause.** The read adds an entry to the object, which then pickles differently.

**Fix.** Each such entry is versioned by itself, and only it is sent (`_codec/cached.py`). Ignoring the entries would miss an assignment to the property, and running the property again to tell
the two apart would run the user's code behind their back.

At first, an entry that referred to its owner or to one of its attributes, or an owner with `__getstate__`, still replaced the whole attribute. Such references are now resolved on the worker, in its own object.

An entry that shared an object from deeper in the attribute, or an owner with `__reduce__`, still did. Now workers remember each mutable object that came in such an attribute. A path of keys and
indexes was rejected, since it leads to another object once a worker has inserted one, and so was an address, which a new list reuses. Lists and dicts cannot be held weakly, so a worker
keeps the deeper ones that it has dropped until the attribute is replaced or the class dies. An owner that `copyreg` reduces still counts as changed.

**Tests.** `test_reading_a_cached_property_in_a_classs_data_leaves_the_rest_of_the_workers_copy` and the five after it, in tests/codec/test_class_changes.py.
