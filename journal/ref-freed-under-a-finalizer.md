# A ref that clean-up code still held was freed, and its `get` hung

**Found by** an independent check of a record of requests, run by a model.

**How it showed.** An object in a cycle handed its ref to a thread from `__del__`, or an abandoned async generator awaited one in `finally`.
That `get` never returned.

**Cause.** The collector calls every `__del__` of a cycle before it knows whether one brings the cycle back. The ref's own freed the value,
and a worker does not answer a fetch of a value that it lacks.

**Fix.** A ref has no `__del__`. It owns a capsule, which the collector does not track, and whose destructor runs only when the ref has truly gone.
A weak reference would not do, since those are cleared before the finalizers run. Every Python class is tracked, hence the C.

**The same mistake elsewhere.** `Pages` is reached only through a NumPy array, which is untracked. An abandoned future only reports its error.

**Tests.** tests/commands/test_refs_in_finalizers.py.
