# An index in a subfolder gave other weights than transformers loads

**Found by** an independent check of suspected wrong answers, run by a model.

**How it showed.** `config.json` named `v2/model.safetensors.index.json`, and files of the listed names lay in both folders. transformers loaded one set and Oarlock the other.

**Cause.** Oarlock looked beside the index, and transformers looks in the model's folder.

**Fix.** The model's folder comes first. Only if it has none of the files, so that transformers would fail, are they taken from beside the index, as before.

**Test.** `test_an_index_in_a_subfolder_has_the_files_that_transformers_would_take`, in tests/transfer/test_right_weights.py.
