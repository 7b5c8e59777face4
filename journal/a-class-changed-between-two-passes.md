# A class changed between two passes over a call

**Found by** the suite's random test of shared state.

**How it showed.** One run of `test_every_sum_is_of_one_version_whatever_changes_on_other_streams`, on a loaded machine, had a sum over two values of a constant. 0.7.0 has the bug too.

**Cause.** A call is pickled once more for the definition that goes ahead of it. What a class captured was kept by its version, so if another thread changed the class meanwhile, the second pass captured anew. The definition then held other values than the call and its marks.
The first guesses, each read and ruled out, were the latest changes to barriers, overtaken calls and cycles. A `__reduce__` that changes the class shows this cause every time. That it was also the failed run's is inferred.

**Fix.** All passes over a call use the versions that its first one met.

**Cost.** One look-up for each class in a call.

**Test.** `test_a_class_that_changes_while_a_call_is_captured_gives_all_ranks_one_version`.
