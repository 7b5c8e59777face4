# A controller that died during `close` kept its slots

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** After `close(timeout_s=90)` with a slow worker, killing the controller left the slot taken, and the agent
ignored SIGTERM, until the 90 s were over.

**Cause.** The relay had ended the generation with the long grace, and the agent killed only relays that were silent.

**Fix.** During a close, the agent kills the generation once it has not heard from the controller for 9 s. An agent that is
quitting hears nothing more, so the same rule covers it.

**Test.** `tests/host/test_leftovers.py`: `test_a_controller_that_is_lost_during_a_long_close_frees_its_slots`.

**Other attempts and costs.** Cutting the grace to 1 s was not built, because workers may be saving files.

**A held GIL looked like a lost controller.** Only a Python thread renewed reservations, so a hold of 9 s during `close` had exiting workers killed. A native thread
now renews them too, for as long as `close` waits. A controller that is stopped is still given up. Where no thread can be had, as in an `atexit` function
of some Pythons, `close` goes on without it. The test is `test_a_held_gil_does_not_cut_short_the_time_that_close_gave`, in the same file.
