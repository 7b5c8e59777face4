# A controller that died during `close` kept its slots

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** After `close(timeout_s=90)` with a slow worker, killing the controller left the slot taken, and the agent
ignored SIGTERM, until the 90 s were over.

**Cause.** The relay had ended the generation with the long grace, and the agent killed only relays that were silent.

**Fix.** During a close, the agent kills the generation once it has not heard from the controller for 9 s. An agent that is
quitting hears nothing more, so the same rule covers it.

**Test.** `tests/host/test_leftovers.py`: `test_a_controller_that_is_lost_during_a_long_close_frees_its_slots`.

**Other attempts and costs.** Cutting the grace to 1 s was not built, because workers may be saving files. The default `close` is
never cut short. A controller that holds its GIL for 9 s during a longer one counts as silent.
