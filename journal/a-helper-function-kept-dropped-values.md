# A helper function kept dropped values

- **Found by** an independent check of clients' records, run by a model. 0.5.0 has it too.
- **How it showed.** A script's step called a helper that read a global `Ref`. After 30 swaps of a 40 MB value, with every `Ref` dropped, each worker held 9 of them on Python 3.11, and all on 3.14.
- **Cause.** Each call gets a fresh dict of globals. It holds the helper, whose `__globals__` it is, so only the cycle collector frees what the call captured. That counts objects, not bytes.
- **Rejected.** Always emptying the dict would break the closures, generators and threads that outlive the call. A full collection would stop every stream for a walk of the worker's heap.
  One of only the young objects misses the cycle once another stream's collection has aged it.
- **Fix.** As a command ends, the worker does the collector's sum for those few objects: the call's functions, cells and globals, and the small containers between them. One whose references all come from the others, and that nothing in use leads to, is garbage.
  Any other holder, even a weak one, counts as a use. So a miss can only keep memory, and never take a variable from live code.
- An independent check of this fix, run by a model, found that it took 230 us for a helper that read a table of 12 entries. It is now done only for functions that may have captured a `Ref`, or a large array, and level by level.
- **Still open.** A cycle that is in use at that moment, as when the command returns its helper, is left to the collector. So is one through an instance, or a container of over 64 items.
- **Cost.** See [the costs](what-the-fixes-of-0.8-cost.md).
- **Tests.** tests/codec/test_cycles.py.

The cases that stay open have an expected failure, `test_a_dropped_function_that_has_a_helper_frees_what_it_read`.
