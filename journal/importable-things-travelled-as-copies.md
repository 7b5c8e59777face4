# Importable things travelled as copies

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** A module's function under a decorator without `functools.wraps` ran on a copy of the controller's globals of that module. After `from os import environ`, a worker read the
controller's environment.

**Cause.** A name was taken only from `__qualname__`, which for such a function is the wrapper's.

**Fix.** A wrapper is looked for under the name of the function that it holds. A lambda or a factory's function is looked for among the globals that its module's own code assigns
(`_codec/unnamed.py`). `os.environ` is one of the objects of which each process uses its own.

Searching all of a module's globals was rejected. It would find a hook that the program had set on the controller alone, and workers would silently run another. A function that a factory in
another module makes, and that holds no function of the module that keeps it, still travels by value.

**Tests.** tests/codec/test_unnamed.py.
