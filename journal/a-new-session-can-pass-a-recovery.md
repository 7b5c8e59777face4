# A new session can pass a recovery

**Found by** a review of what the journal had left open, run by a model.

**How it showed.** In a simulated fleet, a host returned while a recovery waited for its answer, and a new session took its slots. So it is at a full host beyond the 256 that a process watches.

**Cause.** The fleet has no master, so an agent orders only those who have reached it.

**Left open,** but for [a session that saw the host's loss](a-returning-host-went-to-a-new-session.md). A recovery would need a connection to every host. An agent could hold freed slots back for a few seconds, but that delays every start, and it cannot know that it was cut off.

**Test.** `test_a_recovery_goes_first_at_a_host_where_it_is_not_in_line`, an expected failure.
