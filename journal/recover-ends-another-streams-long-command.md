# A session's `recover()` ended another stream's long command

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** `session.recover()` ended the generation with `WorkerStuck`, for a healthy 10 s command on one rank of a stream that had never passed a message. 0.7.0 waited for it.

**Cause.** It covers each stream on which a command has failed, and workers [meet in a collective](recover-hid-hangs.md) there.

**Fix.** Each worker tells the controller of its first `send` or `recv` on a stream. For another stream that has had none, `recover()` waits for its earlier commands in the controller, as `sync` does.
If there is still none, no value can be on its way, so each worker forgets those failures by itself, unless it has had a message since. If one begins during the wait, the workers meet as before.

**Rules that were weighed on paper.** Excusing the wait in the meeting would hide a hung rank from the sums behind it. Skipping the stream would leave its first message refused.
Meeting after the wait would meet behind a loader's next long command.

**Tests.** `test_a_sessions_recover_spares_a_long_command_on_a_stream_without_messages`, and the two after it.

**Cost.** One more kind of reply, once for each worker and stream. Only the command's own thread can write it. So if a stream's very first `recv` is in a job that its command waits for, and its sender neither sends nor fails, a session's `recover()` does not fail it, and it is reported as stuck. That was read in the code, and not run.
