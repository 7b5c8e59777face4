# A stalled checkpoint disk held up errors, `restart()` and `close()`

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** With the controller's file server stalled during a load, all three waited for as long as it stayed so.

**Cause.** The caller's thread read the headers. The push's threads read the data, and both the push and the session's shutdown wait for those.

**Fix.** Every read of a checkpoint runs on a thread that touches nothing else, and whoever waits for it watches the generation and can leave it behind.
Abandoning the push's own threads was rejected: they hold connections, and for other values they read the caller's arrays.

**Test.** `test_a_stalled_disk_delays_no_error_restart_or_close`, in tests/transfer/test_slow_loads.py.
