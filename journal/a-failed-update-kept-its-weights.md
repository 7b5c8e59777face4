# A failed update kept its weights

**Found by.** An independent check of the manual's caveats, run by a model.

**How it showed.** With a standby, the arrays of the last failed update stayed in the controller through later good updates. It did not grow.

**Cause.** The context manager that shows a generation's metrics kept, in a local variable, the table of all generations that were alive at its start. An ended one still referred to its update.

**Fix.** The variable is deleted before the `yield`. It costs nothing.

**Test.** `test_a_failed_updates_function_is_not_kept`.
