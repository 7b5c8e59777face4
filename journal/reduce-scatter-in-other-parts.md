# Ranks that split a `reduce_scatter` differently both succeeded

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** With parts of [1, 3] on one rank and [3, 1] on the other, two elements of the sum reached nobody, and nothing
raised.

**Cause.** Unequal parts are summed by an allreduce of their concatenation, whose description held only the total size.

**Fix.** The description holds a digest of the sizes.

**Test.** `test_ranks_must_agree_on_the_parts_of_a_reduce_scatter` in conformance/test_backend_order.py.
