# A restored marker became another marker

**Found by** an independent check of the fixes to restores, run by a model. 0.7.0 was right.

**How it showed.** A job was saved as `Job.DONE`, a bare `object()`, while the script's `phase` also held that. The next run began with `phase = Job.PENDING`, and restored the job as pending.

**Cause.** The fix that gave a restored value the program's own markers kept only the shortest name of each, and a variable's was shorter than the constant's.

**Fix.** A save keeps every name. If they lead to different markers, the restore is refused, since nothing tells a constant from a variable.

**Cost.** That restore, which 0.7.0 made with the saved class, now raises. A save with a marker walks all of the script's small containers.

**Test.** `test_a_marker_whose_names_have_come_to_differ_is_refused`.
