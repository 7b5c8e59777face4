# A scatter skipped a class's globals

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** After a slow stream had run an old command, newly scattered objects read the old value of a global, though the session had been synced.

**Cause.** The encoder left out constants that it believed all workers to have. It went by the order in which commands were issued, and streams run in another.

**Fix.** That memory is gone, and the variables always go. A scatter or a subset's command that names a class with variables costs one more small command.

**Test.** `test_a_scatter_brings_globals_that_a_late_stream_has_replaced`, in tests/codec/test_class_changes.py.
