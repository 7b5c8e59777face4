# A `set_up` that hung stopped recovery, `patience_s` and `close`

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** While a standby's set-up stalled, a serving worker died. Nothing restarted, `on_failure` heard nothing, and
`current()` and `close()` blocked for as long as the stall lasted.

**Cause.** One thread made the decisions and ran the program's code, and callers waited for it with no limit.

**Fix.** A scheduler thread owns the sessions and never blocks. Set-ups and reports run on other threads, still one at a time, but
one that has taken 5 s and twice the longest set-up so far is no longer waited for. Callers keep their own time, and `close` waits
7 s for the program's code.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_a_standbys_set_up_that_hangs_stops_neither_recovery_nor_close` and
`test_patience_holds_while_set_up_hangs_and_the_next_call_tries_again`.

**Other attempts and costs.** Starting a second set-up at once was not built, since few are thread-safe. Ending a slow one's
session was not either: a set-up that is merely slow would never finish. One that needs longer than `patience_s` now makes
`current()` raise `TimeoutError`, and goes on.
