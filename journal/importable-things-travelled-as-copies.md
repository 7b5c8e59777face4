# Importable things travelled as copies

**Found by.** An independent check of commands, values and streams, run by a model. An independent check of the clients, run by a model, broke the first fix.

**How it showed.** A module's function under a decorator without `functools.wraps`, or from a factory, ran on a copy of the controller's globals of that module. After `from os import environ`,
a worker read the controller's environment.

**Cause.** A name was taken only from `__qualname__`, which for such a function is the wrapper's.

**Fix.** A wrapper is looked for under the name of the function that it holds. A lambda, a partial or a factory's function is looked for among the globals that a module's own code assigns
(`_codec/unnamed.py`). Its code and closure then travel, with the worker's modules as its globals, and the worker takes its own function only if that is alike (`_codec/module_functions.py`).
A decorator's state may be a lock or a cache, so it does not travel: the worker checks that it has the same wrappers, and raises otherwise. `os.environ` is one of the objects of which each
process uses its own.

**Fixes that failed.** The first gave such a function the name of its place, if it held no setting. That left a factory's function with a setting on copies, and it ran the wrong code: after
`acts.act = acts.get("square")` workers ran the module's first choice, and after `lib.f = lib.scaled(lib.f, 10)` they dropped the wrapper. The sender cannot tell the import's function from the
program's, so only the receiver can decide. Giving every lambda of a module the worker's globals was rejected, since a controller may itself be a module.

The second version also sent the module's globals that such a function holds, for the worker to compare, so a partial over a lock was refused and one over a table was slow. They go by name. It also compared the constants
in a decorator's closure, so one that read `RANK` at import ran with the controller's. For a decorated function, only the wrappers count.

State in the closure of a factory's function, such as a counter, is still a fresh copy for each call: it cannot be told from a setting that the program chose.

**Tests.** tests/codec/test_unnamed.py.
