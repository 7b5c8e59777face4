# Remembered digests served old weights

**Found by** an independent check of shards and checkpoints, run by a model.

**How it showed.** A new model image was mounted where the last one had been. `load_checkpoint(keep=True)` gave the workers the old weights, with every check passing. An update through
`np.memmap` on ramfs did the same.

**Cause.** The controller remembered each checkpoint's digests under its files' device, inode, size and times, on the belief that no program can set a change time. An image's builder sets all of those,
and some file systems do not date a write through a mapping. The old digests then named the old bytes in the hosts' caches.

**Fix.** The cache is deleted, with its tests. A list of safe file systems would have included the image's, which was ext4, and hashing a sample misses one changed layer. Since every load now hashes, `progress` is called
during that time too, and can cancel it.

**Cost.** The controller reads the whole checkpoint at each load, also after a fault. `keep=True` still sends nothing.

**Test.** `test_new_bytes_are_loaded_though_their_file_looks_old_and_unchanged`, in tests/transfer/test_right_weights.py.
