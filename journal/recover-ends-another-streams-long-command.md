# A session's `recover()` ended another stream's long command

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** `session.recover()` ended the generation with `WorkerStuck`, for a healthy 10 s command on one rank of a stream that had never passed a message. 0.7.0 waited for it.

**Cause.** It covers each stream on which a command has failed, and workers [meet in a collective](recover-hid-hangs.md) there.

**Fix.** Each worker tells the controller of its first `send` or `recv` on a stream. For another stream that has had none, `recover()` waits for its earlier commands in the controller, as `sync` does.
If there is still none, no value can be on its way, so each worker forgets those failures by itself, unless it has had a message since. If one begins during the wait, the workers meet as before.

**Rules that were weighed on paper.** Excusing the wait in the meeting would hide a hung rank from the sums behind it. Skipping the stream would leave its first message refused.
Meeting after the wait would meet behind a loader's next long command.

**Two regressions,** found by an independent check of this fix, run by a model, left a first `recv` waiting until it was called stuck.
Only a command's own thread could write the reply, so a job's `recv` went untold while the command waited for it. Replies now take a lock, and any thread may tell.
And streams were awaited one at a time, though one's command could need another's `recv`. They are now awaited together.
In a third, every command between two failures counted as failed, so another thread's sound one left the stream refused. The controller now lists them.

**Tests.** `test_a_sessions_recover_spares_a_long_command_on_a_stream_without_messages`, and the two after it.

**Cost.** One more kind of reply, once for each worker and stream, and a lock for each reply.
