# A damaged checkpoint loaded although its list of checksums had its line

**Found by** an independent check of the clients, run by a model.

**How it showed.** `sha256sum out/*.safetensors > out/SHA256SUMS`, and then a copy of the folder under another name, with a gap. It loaded.

**Cause.** A line counted only if its folders matched the file's present path. No match was taken for no digest.

**Fix.** Failing such a line, any with the file's name binds, unless it names a file that exists in a subfolder.

**Test.** The `in_a_list_from_before_a_move` cases of tests/transfer/test_download_records.py.
