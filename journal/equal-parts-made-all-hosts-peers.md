# A part that was equal on all ranks made all its hosts peers

**Found by** an independent check of saved values, run by a model, as a lead from reading.

**How it showed.** After one save of replicated weights on 64 hosts, each agent had 140 descriptors, and the idle agents used 1.5 cores in all. Both grow with the number of pairs.

**Cause.** Every holder of a part was told of every other, watched it, and passed each renewal on to it.

**Fix.** The confirmation deals the holders into groups of at least 4, or `copies` if that is more. Each group keeps the number of copies by itself. The handle still names all, so a renewal or release reaches all.

**Cost.** A group that loses too many hosts joins another, or makes a copy that was not needed. A whole group that misses a release keeps its copies until they expire.

**Test.** `test_holders_of_a_part_that_is_equal_on_all_ranks_keep_in_touch_with_only_a_few`.
