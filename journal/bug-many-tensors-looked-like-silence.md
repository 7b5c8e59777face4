# A checkpoint with very many tensors ended a healthy session

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** A load of about 200,000 tensors, or fewer on a busy worker, ended with `LinkFailed` at every try.

**Cause.** The worker laid out its share, at 32 µs a tensor, before it sent any keep-alive.

**Fix.** It reports while it does so.

**Test.** `test_a_worker_that_takes_long_to_list_a_checkpoints_tensors_is_not_silent`, in tests/transfer/test_slow_loads.py.
