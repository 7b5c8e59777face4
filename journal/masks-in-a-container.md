# A mask was dropped inside a container

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `allreduce` of a `deque` of masked arrays summed the hidden values. In a list they were refused.
- **Cause.** The search for masks knew only lists and tuples, and NumPy converts any sequence, and anything with `__array__`.
- **Fix.** The search goes wherever NumPy's conversion does.
- **Test.** `test_a_mask_is_refused_in_any_container` in tests/collectives/test_counterparts.py.
