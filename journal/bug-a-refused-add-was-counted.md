# An add raised "nothing was half done", and had been counted

**Found by** an independent check of the store, run by a model.

**How it showed.** A store at its descriptor limit was paused during an add. The client dialled again, was told of the limit, and raised `ResourceExhausted`. The first request was applied.

**Cause.** An error of the new connection was let out while the old one's write was in doubt. `Refused`, at the limit of connections, had the same fault. So did a retried
`compare_set` whose long reply the store had dropped to save memory: it was refused, though it had changed nothing.

**Fix.** While a write is in doubt, a refused connection is tried again like a broken one. A reply of over 256 bytes only ever belongs to a write that changed nothing, so
it is no longer saved: a repeat is told to ask again under a new number. That removed the budget for saved replies.

**Tests.** `test_a_write_in_doubt_outlasts_a_refused_connection` and `test_a_long_reply_that_is_lost_is_never_refused`, in tests/store/test_store_writes_last.py.
