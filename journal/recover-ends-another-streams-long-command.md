# A session's `recover()` ends another stream's long command

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** `session.recover()` ended the generation with `WorkerStuck`, for a healthy 10 s command on one rank of a stream that had never passed a message. 0.7.0 waited for it.

**Cause.** It covers each stream on which a command has failed, and workers [now meet in a collective](recover-hid-hangs.md) there.

**Still open.** Waiting without a limit would hide a hung rank again. Skipping the stream would leave its later messages refused. A fix needs a way to recover a stream that has had no messages without a meeting.

**Test.** `test_a_sessions_recover_spares_a_long_command_on_a_stream_without_messages`, an expected failure.
