# A waiting definition lost its `busy`

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A call inside `busy(60)` waited behind a depth, and brought a class's change that took one rank 12 s to load. That gave `WorkerStuck`.

**Cause.** Only commands took their caller's `busy` to the line's thread.

**Fix.** Definitions do too.

**Cost.** None.

**Test.** `test_busy_covers_a_change_that_has_had_to_wait`.
