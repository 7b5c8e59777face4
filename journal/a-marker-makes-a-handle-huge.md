# A marker made a handle huge

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** Beside a table of a million references to one `object()`, saving that object gave a handle of 16 MB. 0.7.0's had 345 bytes.

**Cause.** [Keeping every name](a-restored-marker-became-another.md) of a marker keeps every cell.

**Fix.** A handle keeps the 8 shortest routes through each global or class attribute, of up to 16 steps. Its size then depends on the script's text, and not on its data.
One limit for all routes was rejected, since a table's cells could crowd out the constant.

**Cost.** A marker whose only constant name is the ninth place in one container, or is deeper than that, is not known by that name.

**Test.** `test_a_handle_stays_small_beside_a_table_of_its_marker`.
