# Type hints and dispatching functions blocked calls

**Found by.** An independent check of public bug reports and other versions, run by a model. The check of commands noted `singledispatch`.

**How it showed.** A function failed on the workers if a hint mentioned the script's `NewType`, `ParamSpec`, `TypeVarTuple` or `type` alias. On Python 3.14 a dataclass with an
unquoted forward reference could not be sent, and on any version a `singledispatch` function could not.

**Cause.** Pickle writes the first four as a name in `__main__`. A `ForwardRef` holds all of the script's globals, and a dispatching function a cache of weak references.

**Fix.** Each has a reducer (`_codec/hints.py`, `functions.py`). The four keep their identity between commands, as a bare `object()` does.

**Test.** `test_it_works_as_in_plain_python`, in tests/codec/test_hints.py.
