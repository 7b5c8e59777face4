# A switch cut off a request that paused for a second

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A request with 1.5 s of the controller's own work between commands got `SessionClosed` just after a drain,
though `retire_timeout_s` was 60.

**Cause.** An old session that had been idle for 1 s was taken to be unused.

**Fix.** It stays for `retire_timeout_s`. On a fleet, the next standby is set up meanwhile if there is room. The idle second
remains only where a caller is waiting for its slots.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_a_request_may_pause_after_a_switch`.

**Other attempts and costs.** Counting live `Ref`s, or the threads that last called `current()`, was not built: both miss
requests. A drain now takes `retire_timeout_s`. A drain that must restart the session still cuts such a request, since waiting
would stop every other for a minute.
