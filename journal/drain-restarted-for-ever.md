# A drain restarted a session for ever

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** Following the runbook gave 23 restarts in 30 s, all onto the drained host, with `current()` blocked throughout.
It took ranks that had to join a host that the session already used, or a spare host that had once been silent.

**Cause.** The restart dropped the room that had been reserved for the move, and planned with counts of free slots from before
that. A draining host also ranked with suspected ones, where held slots win. The attempt counted as a success, so nothing backed
off.

**Fix.** The restart uses the reserved room, and asks held reservations afresh before it plans. A draining host comes last of all,
only in an outage, and only once every other host has been heard. Landing there backs off the next move.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_drain_moves_ranks_to_a_host_that_the_session_already_uses` and
`test_a_drain_moves_ranks_to_a_host_that_was_once_silent`.
