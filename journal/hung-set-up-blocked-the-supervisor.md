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

## What that left

Found by a later independent check, run by a model, except the last, which came from reading. The tests are in the same file.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `replace()` timed out though one set-up fitted its patience. | It first waited for an outdated standby's set-up, on the same clock. | Patience does not run until that has returned or seems hung. | `test_a_replacement_is_not_charged_with_the_old_standbys_set_up` |
| An ending during a slow set-up was not reported. | An abandoned attempt's error was dropped. | The attempt's thread and the scheduler claim the report, and the first makes it. | `test_the_ending_of_a_set_up_that_seemed_hung_is_reported` |
| Eight hung calls stopped the supervisor for good. | Threads were limited to eight. | Only set-ups that hold a session count, and the oldest gives way. Each hung call lengthens the wait for the next, which limits threads. | `test_no_number_of_hung_calls_stops_a_supervisor` |
| One hung set-up kept a fleet's only slots for good. | Its session was never ended. | In an outage it loses them after `patience_s`. That time doubles, so a slow set-up still gets through. | `test_a_set_up_that_hangs_does_not_keep_the_only_slots` |
