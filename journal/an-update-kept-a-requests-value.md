# An update kept a request's released value

**Found by.** An independent check of clients' records, run by a model.

**How it showed.** A request restored its own value while `fn` ran, and released it. It still filled the quota 15 s later.

**Cause.** The update claimed whatever any thread restored meanwhile.

**Fix.** Where requests may hold the session, it claims only what `fn`'s context restores. Elsewhere it still claims all, since `fn` may use threads there.

**Cost.** None.

**Test.** `test_an_update_keeps_alive_only_what_fn_restores`.
