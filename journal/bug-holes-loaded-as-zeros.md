# A download with holes loaded as zeros

**Found by** reading this journal, and reproduced by an independent check of shards and checkpoints, run by a model.

**How it showed.** A parallel download that was cut short had its header and its full size. Workers got 4 MiB of zeros among their weights, with no error.

**Cause.** Only sizes were checked, and safetensors has no checksums.

**A fix that failed.** The first asked `SEEK_HOLE` for what was never written, and refused a long hole that reached into a wanted tensor with other values. An independent check of the operator's tools, run by a model, got past
it twice. ext4 calls preallocated space data once it has been read, so a second try loaded the zeros. And with `SKIP`, the tensors in which the hole began and ended were not looked at. It also refused a good sparse copy with over 1 MiB of padding rows.

**Fix.** Look for the zeros themselves, with a probe at each mebibyte. The run's ends decide, among all the file's tensors: a model's zeros end with
a tensor or a row, and a download's parts at round offsets. `SEEK_HOLE` and `FIEMAP` only say how strict to be.

An independent review of this fix, run by a model, found that it took no row of under 256 bytes for a row, and so refused a sparse copy of a narrow, padded tensor. The slack at a row's end now shrinks with the row.
It also loaded a hole that began 2 KiB into a tensor, because any edge within 4 KiB of a tensor's end was ignored. That allowance is now only for a neighbour's own few zeros, at an offset that is not round.

**The second fix** stops guessing wherever a download left the truth (`download_records.py`): Hugging Face's blob names and `local_dir` metadata, and `sha256sum`'s files. Such a file is hashed at every load, which costs about a second for each GB.
Without a digest, the marker that a parallel downloader keeps until it is done refuses the file. A good file that is refused needs only its `.sha256`.

A wrong guess: that any name of 64 hex digits is a SHA-256. huggingface_hub 2.9 links a repository's blob on to a shared file that is named by its Xet hash, so the first fix would have refused a good file there. Each link is now looked at, and
other such names can only vouch for a file. So can metadata that is older than its file, since people save over what they downloaded.

An independent check of this fix, run by a model, found that a second of slack refused a model that was saved at once, and that `sha256sum --tag` and names with a folder were ignored. Both are fixed. An older file that is moved over a download is refused, with the
remedy: its times are those of a damaged copy that kept its times.
So it is with a file that is saved in the clock tick of its download: its date precedes the record's, as a real download's does. Any slack would accept a damaged download, so none was tried.

**What is left, and why no fix is possible.** With no digest and no marker, these load: a gap of under 1 MiB, one that covers exactly whole tensors, and written zeros with an end that is not at a round offset. A good sparse copy is refused if its long run of zeros ends inside
a row, or at a multiple of 4 KiB. Any bytes are valid weights. So for each damaged file there is a good model with zeros in that place, whose file has the same bytes and, after `cp --sparse=always`, the same holes. No rule can load one and refuse the other.

**Tests.** `test_a_download_with_a_part_missing_is_refused`, `test_a_good_sparse_copy_loads` and the three that follow them, in tests/transfer/test_right_weights.py, and tests/transfer/test_download_records.py.
The good files that are refused have the expected failures `test_a_sparse_copy_of_a_vector_with_a_long_run_of_zeros_loads` and `test_a_model_that_was_saved_in_the_clock_tick_of_its_download_loads`.
