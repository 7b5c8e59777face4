# A collective of values matched one of bytes

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `scatter_object` on one rank and `scatterv` on another both succeeded, and a pickle was handed over as rows.
- **Cause.** Four of the collectives of values called the public ones of unequal parts, so their descriptions and tags were the same.
- **Fix.** Each passes its own name down.
- **Test.** `test_a_collective_of_values_does_not_match_one_of_bytes` in tests/collectives/test_counterparts.py.
