# An interrupted `get` said that a key was missing

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it showed.** A signal's handler raised while a store was dialled by name. About 1 time in 700, `get` of an existing key raised `KeyError` instead.

**Cause.** Python's `Thread.start` takes any `Exception` for a failed start, and deletes an entry that the new thread may have deleted already.

**Fix.** The one class that starts the runtime's threads raises the handler's error in place of that `KeyError`. The check's program then had none in 26,253 interruptions.

**Cost.** None.

**Test.** `test_a_handlers_error_during_a_lookups_start_reaches_the_caller`.
