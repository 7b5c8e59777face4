# A crashed replica lost its slots

**Found by** an independent check of the supervisor, run by a model.

**How it showed.** In a full fleet where two replicas shared a host, a worker's crash gave the replica's slots to a waiting session.

**Cause.** The first search left out the shared host, and let go of all held slots as it failed.

**Fix.** A replica that holds slots on a shared host makes one search, of all hosts, which already prefers unshared ones.

**Cost.** None.

**Test.** `test_a_crashed_replica_that_shares_a_host_keeps_its_slots`.
