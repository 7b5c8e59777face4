# A forked child's exit stopped its parent's `local_fleet`

**Found by.** A review of threads and forks, run by a model.

**How it showed.** A child that left the `with` block through `sys.exit` ended its parent's sessions.

**Cause.** It told the agents to quit, and shut down the sockets that it shared with its parent.

**Fix.** Only the process that started an agent dismisses it. A child just closes its descriptor.

**Test.** `tests/host/test_leftovers.py`: `test_a_forked_child_that_leaves_the_block_spares_its_parents_fleet`.
