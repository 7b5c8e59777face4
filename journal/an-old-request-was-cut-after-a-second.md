# A request that was older than `retire_timeout_s` was cut after a pause of a second

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A thread had held its session for over `retire_timeout_s` when a drain needed a restart. It paused for 2 s, and got `SessionClosed`.

**Cause.** A loan was ignored once it was that old, counted from `current()` and not from the switch. That was meant to pass over idle threads, but a long stream of tokens looks the same.

**Fix.** Loans have no age. The time from the switch, half of the callers' patience and the 10 s of an outage still bound the wait.

**Cost.** A thread that asked long ago, and still keeps the session, now delays callers as one that asked lately does.

**Test.** `test_a_request_that_is_older_than_the_old_sessions_time_may_pause` in `tests/fleet/test_retirement.py`.
