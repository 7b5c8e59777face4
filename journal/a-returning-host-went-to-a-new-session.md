# A returning host went to a new session

**Found by** a rerun of the script that showed [an earlier bug](a-cut-gave-away-a-services-slots.md). It failed 1 run of 3, and later 1 of 12.

**How it showed.** One of a full service's hosts was cut off for 10 s. A new session that waited in line got a slot there as it returned, and the service stayed down.

**Cause.** An agent orders only those who have reached it. Both searches kept dialling the lost host, and the first to get through won.

**A wrong guess.** We suspected the limit of 30 s on a recovery's place. But the slot was on the host that returned, and the place on the other had held.

**Fix.** Agents say who is first in their line. While that is a recovery on any host, other searches leave alone a host that their process has found dead or silent in the last 12 s. They still join its line.
At first a waiter heard who was first only at its next renewal, and the test failed 6 runs of 25. Agents now tell it at once.

**Cost.** If the recovery cannot use that host, its slots stay idle for those 12 s. An agent's answer has another field. A program that never saw the loss [can still be first](a-new-session-can-pass-a-recovery.md).

**Test.** `test_a_new_session_leaves_a_host_that_returns_to_the_recovery_that_waits`.
