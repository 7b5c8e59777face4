# An expired save kept `recover()` refused

**Found by** an independent check of the fixes, run by a model, as a lead. A test then showed it.

**How it showed.** One thread's save expired on a second stream. That stream refused messages, and `session.recover()` raised `Refused` in every other thread. A loader thread's own error did the same to `recover()`.

**Cause.** A withdrawn command outside a step counts as a failed stage, and its thread may have the rest of that step still to issue. But a save is no stage.

**Fix.** A withdrawn call that only reads revokes nothing. And a session's `recover()` is not refused for [a stream that has had no message](recover-ends-another-streams-long-command.md). It leaves that stream's messages refused.

**Tests.** `test_an_expired_save_refuses_no_messages_and_no_recover` and `test_a_loaders_own_error_refuses_no_sessions_recover_nor_lets_it_into_a_step`.

**Cost.** None is known.
