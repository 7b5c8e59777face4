# A checkpoint whose path is not UTF-8 could not be loaded

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** `UnicodeEncodeError`, once it was too large to travel inside its command.

**Cause.** The path went to workers as a MessagePack string.

**Fix.** It goes as bytes.

**Test.** `test_a_checkpoints_path_need_not_be_utf8`, in tests/transfer/test_right_weights.py.
