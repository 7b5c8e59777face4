# An ending was never reported if the supervisor closed first

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A worker died while a standby was being set up, `current()` switched, and the program closed. Its unfinished
commands vanished with no word to `on_failure`.

**Cause.** Endings waited their turn behind `set_up`, and `close` dropped that queue.

**Fix.** `close` has them reported at once, and waits for that.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_an_ending_that_waits_behind_a_set_up_is_reported_at_close`.
