# A drain gave up a healthy session for a host that could not run it

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** The added host lacked a module of `preload`, and had room only for the drained ranks. `drain --wait` succeeded, and nothing served.

**Cause.** The supervisor only reserved the new slots before it ended the session. A draining agent never gives the old ones out again.

**Fix.** The new hosts must first load the interpreter and the preload. If one cannot, it is suspected, the session serves on, and the move is tried again.
The trial's template is let go at once, or a preload's lock would meet the restart's own import. Hosts that the session is on are not tried, for the same reason.

**A way back.** Only a whole session can show that `set_up` fails there. So the supervisor [keeps the drained slots](a-cut-during-a-pending-drain.md) until one serves, and returns to them after an error that is not retried, or once a new host is blamed.
Each further try is an outage, so those hosts wait for 2 minutes, doubling up to 30.
At first that held only while no other replica served, as a further check found. `test_one_of_several_replicas_returns_to_its_draining_host` shows it.

**Cost.** Such a drain imports the preload once more, while the old session serves.

**Test.** `test_a_drain_restarts_no_session_for_a_host_that_cannot_load_its_preload` in `tests/fleet/test_supervisor_hosts.py`, and `test_a_drain_ends_no_service_for_a_host_on_which_set_up_fails`.
