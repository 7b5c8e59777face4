# Disjoint crops passed for overlapping

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** In 57 batches of 100, disjoint crops of an image arrived with gaps, so `view(-1)` raised. Those of a large buffer were refused. 0.7.0 sent them dense.

**Cause.** [The search for overlaps](views-arrived-apart.md) compared only bounds, and forgot the rows when it compared columns.

**Fix.** Each group that it finds is divided by `numpy.shares_memory`. After a million tests in one group, or one that is too hard, the rest count as overlapping.

**Cost.** Each view in such a group takes a few more microseconds.

**Test.** `test_crops_and_columns_that_share_no_element_arrive_dense`.
