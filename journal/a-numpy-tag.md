# A NumPy integer as a tag ended the generation

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `send(x, 1, tag=np.int64(3))` ended with `CollectiveMismatch`.
- **Cause.** The check converted the tag and dropped the result, so native code refused it after the send had begun.
- **Fix.** All four entries use the converted tag.
- **Test.** `test_a_tag_may_be_a_numpy_integer` in tests/collectives/test_counterparts.py.
