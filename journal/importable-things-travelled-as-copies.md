# Importable things travelled as copies

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** A module's function under a decorator without `functools.wraps` ran on a copy of the controller's globals of that module. After `from os import environ`, a worker read the
controller's environment.

**Cause.** A name was taken only from `__qualname__`, which for such a function is the wrapper's.

**Fix.** A wrapper is looked for under the name of the function that it holds. A lambda, a partial or a factory's function is looked for among the globals that a module's own code assigns
(`_codec/unnamed.py`). `os.environ` is one of the objects of which each process uses its own.

Searching all of a module's globals was rejected. It would find a hook that the program had set on the controller alone, and workers would silently run another. The first version had the same fault for a
program that replaces a module's `clip = partial(clip, 6)`. Nothing tells that from the module's own, so a factory's function or a partial goes by name only if it holds nothing but
that module's mutable globals. One that holds a setting, or state of its own, still travels by value: that part is open (tests/codec/test_open_classes.py).

**Tests.** tests/codec/test_unnamed.py.
