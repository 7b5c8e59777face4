# A whole value stayed reported as lost

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Two drains moved a value's parts to different new hosts. After one of those paused for 10 s, `status` showed a lost part for good.

**Cause.** A search that found nothing replaced the part's last known hosts with none, and no other host led there.

**Fix.** They are kept until others are found.

**Cost.** None.

**Test.** `test_a_part_is_missed_after_both_have_moved_but_not_for_moving`.
