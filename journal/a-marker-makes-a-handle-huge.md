# A marker makes a handle huge

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** Beside a table of a million references to one `object()`, saving that object gave a handle of 16 MB. 0.7.0's had 345 bytes.

**Cause.** [Keeping every name](a-restored-marker-became-another.md) of a marker keeps every cell.

**Open, and not tried.** Leaving out the cells must not let a variable stand for a constant again.

**Test.** `test_a_handle_stays_small_beside_a_table_of_its_marker`.
