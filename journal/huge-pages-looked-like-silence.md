# A slow search for huge pages looked like a silent link

**Found by** a reading of the receiver, in an independent check of shards, run by a model. It was reproduced only with the system call slowed on purpose, and not under real memory pressure.

**How it showed.** A kept `put` ended the generation with `LinkFailed`.

**Cause.** A worker asked for huge pages under a run of up to 32 chunks in one call, and reported nothing meanwhile.

**Fix.** It asks for one chunk at a time, and reports in between.

**A lead that was left.** An agent frees an evicted shard on its event loop. Freeing 4 GiB of small pages took 1.3 s on a busy machine, and an eviction frees at most one shard more than the new one's size. That is well within the agent's 5 s for shards of 2 GB.

**Test.** `test_a_kernel_that_is_slow_to_find_huge_pages_does_not_look_like_a_silent_link`, in tests/transfer/test_shards.py.
