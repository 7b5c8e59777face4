# A class did not wait for another stream's ref

**Found by.** An independent check of commands, values and streams, run by a model.

**How it showed.** With an unfinished `Ref` of another stream in a class's attribute, a command for rank 0 left the other ranks with the old value for good. With it in
a method's global, `put(keep=True)` gave the method a placeholder. Neither raised.

**Cause.** The command that defines a class went ahead of the wait for its refs, and workers swallowed the error.

**Fix.** The encoder tells the queue which refs a definition holds, and the queue orders it after them. The placeholder remains only for a result that the rank does
not hold, and raises when it is used.

**Tests.** `test_every_rank_waits_for_another_streams_ref_in_a_class` and `test_a_method_that_uses_a_ref_which_its_rank_lacks_raises`, in tests/codec/test_class_changes.py.
