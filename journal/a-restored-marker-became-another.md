# A restored marker became another marker

**Found by** an independent check of the fixes to restores, run by a model. 0.7.0 was right.

**How it showed.** A job was saved as `Job.DONE`, a bare `object()`, while the script's `phase` also held that. The next run began with `phase = Job.PENDING`, and restored the job as pending.

**Cause.** The fix that gave a restored value the program's own markers kept only the shortest name of each, and a variable's was shorter than the constant's.

**Fix.** A save keeps its names. If they lead to different markers, those count to which the source assigns `object()`. The restore is refused if that leaves several, or there is no source.

**Fixes that failed.** Refusing every such restore made this unchanged script's value unusable. Preferring names in upper case, or those defined first, was rejected: `CURRENT = None` at the top defeats both.

**Cost.** A save with a marker walks all of the script's small containers.

**Tests.** `test_a_marker_is_the_one_that_the_script_makes_whatever_its_variables_now_hold` and `test_a_marker_with_two_names_is_refused_with_no_source_to_read`, since [the refusal is now at the save](a-search-that-was-cut-short-named-a-marker.md).
