# No session started under a limit on file size

**Found by** an independent check of shards, run by a model.

**How it showed.** Under `ulimit -f` of 64 MiB, `Session(2)` raised, naming the limit.

**Cause.** The files behind a host's queues and collectives were made long enough for all 16 streams. They are sparse, but the limit counts their length.

**Fix.** They are made as long as the limit allows, and a stream that needs more gets the error when it maps its part. Growing them only on demand would make a first collective fail after the limit had been lowered.

**Test.** `test_a_limit_on_file_size_refuses_only_the_streams_that_do_not_fit`, in tests/host/test_lesser_systems.py.
