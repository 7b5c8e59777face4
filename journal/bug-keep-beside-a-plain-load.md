# `keep=True` kept nothing beside a plain load of the same bytes

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** The next restart sent everything again.

**Cause.** Only the worker that filled an entry asked the agent to keep it. The second load found the first one's entry, which lasts only as long as that push.

**Fix.** A worker that takes an entry for a kept shard asks too.

**Test.** `test_a_checkpoint_is_kept_though_a_plain_load_had_just_brought_its_bytes`, in tests/transfer/test_shards_kept.py.
