# An old agent kept a closed supervisor's weights

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** In a mixed fleet, released weights moved to agents of 0.7.0, and stayed there after their supervisor had closed.

**Cause.** A copy brings its claim's [stand-in](a-pause-lost-a-supervisors-weights.md), which lasts a day. 0.7.0 does not know that this ends with the claim.

**Fix.** The program also releases the stand-in by name, at each host that had the claim. By the code, an old agent still keeps it for the day if the program dies, is cut off at its close, or was once taken for dead.

**Cost.** One more request to each holder, for each value of an update that ends.

**Test.** `test_a_supervisors_close_frees_weights_that_have_moved_to_an_old_agent`, which `make upgrade` runs.
