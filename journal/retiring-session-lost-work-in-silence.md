# Work that was killed on a retiring session was reported to nobody

**Found by.** The model that was fixing the supervisor, by reading.

**How it showed.** Commands that were still running at `retire_timeout_s`, or when the supervisor closed, were killed with no
error unless somebody fetched them.

**Cause.** The supervisor treated every ending of a retiring session as expected.

**Fix.** `on_failure` hears of the first kind, and `close` raises for the second, as it does for the serving session.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_work_that_is_killed_on_a_retiring_session_is_reported`.
