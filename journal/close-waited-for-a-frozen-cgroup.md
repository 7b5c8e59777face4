# `close` waited for a worker in a frozen cgroup

**Found by** reading, while mending [a close that waited for a lost host](close-waited-for-a-lost-host.md).

**How it showed.** Every thread of a worker slept in its exit, with the heartbeat's among them, and `close(math.inf)` never returned.

**Cause.** After the end, a relay knew a frozen worker only by the state that SIGSTOP gives. A freezer shows an ordinary sleep.

**Fix.** A worker's heartbeat runs until its process ends. One whose heartbeat has stopped for 5 s, with no thread waiting for a core, is killed as a stopped one is.
Heartbeats alone would also have killed a slow exit on a crowded machine, and a worker that has gone on to another program.

**Test.** `test_a_close_without_a_limit_notices_a_frozen_worker_that_is_not_stopped`. It imitates the freezer, and no real one was tried.

**Cost.** None.
