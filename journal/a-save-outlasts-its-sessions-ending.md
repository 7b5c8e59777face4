# A save's future does not report its session's ending

**Found by** an independent check of clients' records, run by a model.

**How it shows.** While links dropped large packets and agents got SIGTERM, two saves ended 21 and 22 s after their generations had. One raised `Unavailable`, and the other succeeded. 0.7.0 does the same.

**Cause.** Once agents have the parts, a save needs no worker. It tries other hosts for 15 s after one has failed, and each silent one takes 5 s.

**Why it is open.** A future has one outcome, and a save that fails keeps nothing. So raising the ending would throw away the newest checkpoint just when it is needed, also for a healthy copy of a few GB.
A grace cannot help, since the verdict on a hang has already used most of the 10 s. Giving up only once a host has failed too would still pass the 10 s, and would lose saves that succeed today.
The wait is bounded and loses nothing, so nothing was built.

**Test.** `test_a_save_that_is_still_being_copied_raises_its_sessions_ending`, which is expected to fail.
