# A controller's child waited for ever on the session's store

**Found by** an independent check of the store, run by a model.

**How it showed.** A `multiprocessing` child called `session.store.wait(..., 5)` after the generation had ended. It never returned, and the parent hung as it joined the child.

**Cause.** A session's client counts silence only while leases show that the store runs. Leases arrive on a thread, which a child does not have, so its clock stood still.

**Fix.** In a controller's child, the client goes by the plain clock, as a standalone one does. A worker's lease is in shared memory, so its child needs no change.

**Test.** `test_a_controllers_child_learns_that_the_sessions_store_has_gone`, in tests/store/test_store_writes_last.py.
