# A download with holes loaded as zeros

**Found by** reading this journal, and reproduced by an independent check of shards and checkpoints, run by a model.

**How it showed.** A parallel download that was cut short had its header and its full size. Workers got 4 MiB of zeros among their weights, with no error.

**Cause.** Only sizes were checked, and safetensors has no checksums.

**Fix.** `SEEK_HOLE` finds what was never written. Refusing every hole would refuse good sparse copies, in which a zero tensor or a few rows of padding are holes too. So a file with holes is checked against its
name if that is a SHA-256, and otherwise refused if a hole of 1 MiB or more reaches into a tensor that has other values.

**What is left.** Zeros that a tool really wrote, a hole of under 1 MiB, and one that covers exactly whole tensors look like good weights, and nothing in the format can tell them apart.

**Tests.** `test_a_download_with_a_part_missing_is_refused` and `test_a_good_sparse_copy_loads`, in tests/transfer/test_right_weights.py.
