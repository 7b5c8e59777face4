# Another stream summed over half a swap

**Found by** an independent review of the manual's caveats, run by a model.

**How it showed.** A plain swap failed on one rank, unseen. A sum on another stream gave 101.

**Cause.** Each stream had only its own failures.

**Fix.** Once a plain command has finished on its workers, the controller knows whether it failed on all of the session's. If not, it puts a command ahead of each other stream's next, and the ranks that failed enter that one
in their ledgers. So the failure has one place in that stream on all ranks, and the usual rules judge and clear it. A stream that opens later is told too. A lost error ends nothing there, but a supervisor replaces a session that keeps refusing.

**What failed.** A trial counted each worker's failures on all its streams at once. An error on all ranks reaches them at different moments, and bad requests ended six generations in 9 s.
Sending each worker's failures and progress with every message, as for loads, was weighed on paper. Each bad request would then slow all messages until the controller had settled it.

A save of a bad request's result then counted as half a swap on every stream. A save only reads, so its failure is now entered nowhere.

**What stays open.** Commands that the other stream was given before the controller heard still run over the mixture. A plain swap that succeeds can mix some of those too.

**Test.** `test_another_stream_is_refused_just_until_the_error_is_seen_even_if_only_sync_can`.

**Cost.** A reply for each plain failure, and a command on each other stream for a partial one. Availability: an unread plain error on some ranks now refuses every stream.
