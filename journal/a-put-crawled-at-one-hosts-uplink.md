# A put crawled at one host's uplink

**Found by** an independent check of large transfers, run by a model.

**How it showed.** One of two hosts sent at 2 MB/s. A `put` of 192 MiB took about 50 s, though the controller could send it to both in one.

**Cause.** Only values of which the controller sent nothing were reviewed, and only for chunks that no reader had yet.

**Fix.** Every round of reading has a limit. A seeded value is judged in its second round, in which only hosts supply it, and hosts that supply each other are compared with the controller too.

**Cost.** A healthy `put` of over 3 s is interrupted for reviews, which grow rarer, and reads the chunks in flight again.

**Beside it.** The check suspected that a push which waits behind 64 others ignores its cancellation. It did, since that wait looked only at the generation. It now makes the push's own check.

**Tests.** The last two of tests/transfer/test_slow_paths.py.
