# A damaged checkpoint loaded although its list of checksums had its line

**Found by** an independent check of the clients, run by a model.

**How it showed.** `sha256sum out/*.safetensors > out/SHA256SUMS`, and then a copy of the folder under another name, with a gap. It loaded.

**Cause.** A line counted only if its folders matched the file's present path. No match was taken for no digest.

**Fix.** Failing such a line, any with the file's name binds, unless some line shows that the list was made in this folder.

**A fix that went too far.** At first only a subfolder's file of that very name excused a line, and a check of the fix had a good file refused for the line of a
subfolder that was never downloaded. A list that names nothing but such files is still refused, with the remedy: it reads exactly like a moved folder's.

**Test.** The `in_a_list_from_before_a_move` cases of tests/transfer/test_download_records.py.
