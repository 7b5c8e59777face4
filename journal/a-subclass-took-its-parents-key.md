# A subclass took its parent's key in a library's registry

**Found by.** An independent check of the clients, run by a model.

**How it showed.** A library's `__init_subclass__` listed each layer under its `names`. Once a script's subclass of `Relu` had been sent, `"relu"` meant that subclass on the workers, also in commands that did not mention it.

**Cause.** A worker makes the class before its attributes, which may refer to it. The library's hook ran then, and saw only the public constants. For a list, a private name or a method it read the parent's, and for
a class keyword its default.

**Fix.** The hook now sees every attribute that is made of constants and importable things. Methods cannot be there yet, and Python keeps no record of keywords. So the sender also finds the dicts and lists that the hook's
code can reach, and sends the keys under which they hold the class. The worker corrects its own to match, and puts back what the hook displaced (`_codec/registries.py`, `_codec/listings.py`).
The first version knew only flat dicts of classes, and a check of it, run by a model, showed the bug with inner dicts, lists, tuples, instances and `UserDict`.

Not running the hook was rejected, since libraries keep more than dicts. Running it after the attributes would not help with keywords or a metaclass, and would wrap methods twice.
The third also knows sets, deques, tables keyed by the class or that hold its name, the attributes of classes, objects and modules, and tables in slots, cells and defaults.
An entry in a set or a queue is only moved, never added or dropped: transformers keeps a set of the classes that it has registered with PyTorch, and one that was copied would skip that work.
So it is with attributes, since a check, run by a model, saw the controller's choice of a library's `current` class replace the workers'. Nor is an entry moved out of
[a stage of the library's work](a-library-skipped-a-classs-set-up.md).

A member of an importable enum counts as an entry's key, since a trial of the correction showed `device=Device.GPU` taking the default's place. Inner tables under such keys are left alone, because `stages[Stage.NEW]`
looks the same and is right as it is. That, and keys that are other objects, are open.

A record that the hook's names do not lead to, such as a file, is still filled as the hook sees fit. Refusing every hook that takes a keyword or calls a method was rejected: a hook that only checks or sets the
class's own attributes looks the same, and its classes arrive correctly.

**Test.** tests/codec/test_registries.py.
