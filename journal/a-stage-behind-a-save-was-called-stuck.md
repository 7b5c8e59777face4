# A stage behind a waiting save was called stuck

**Found by** an independent check of clients' records, run by a model.

**How it showed.** A save waited behind 9 s of declared work on a stream with a depth. A step's second stage waited behind it, and its idle rank was called stuck. 0.7.0 waited.

**Cause.** The monitor was told of such a wait only if the line's first entry was a command.

**Fix.** Any entry counts.

**Cost.** None.

**Test.** `test_a_stage_is_not_stuck_behind_a_save_that_waits_for_declared_work`.
