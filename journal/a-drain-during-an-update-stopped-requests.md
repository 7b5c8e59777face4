# A drain during an update stopped all requests

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** Half way through an update of two replicas, the updated one's host was drained. Every request then waited 11 s, until `fn` had finished on the other.

**Cause.** The only open replica was retired for a new session that lacked the update, and so was closed.

**Fix.** Such a session stays a standby until the update has reached it. A drain that needs a restart had the same gap, and now waits while the update keeps all other replicas closed.

**Cost.** Such a drain takes longer by up to two runs of `fn`, or by the rest of the update if it needs a restart.

**Test.** `test_a_drain_leaves_the_only_open_replica_until_its_successor_has_the_update`.
