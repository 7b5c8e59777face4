# A drain stopped the serving session, because its successor was slow

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** The first set-up had found its shards kept. The successor had to push them, and so seemed hung. A third session did not fit, and the supervisor restarted the serving one.

**Cause.** "No second session fits" was judged while a second session held the room.

**Fix.** No restart begins for a drain while a set-up is running. One that really hangs loses its session after `patience_s`, as in an outage, so such a drain now takes that long.

**Test.** `test_a_drain_restarts_no_session_for_the_slots_of_its_own_successor` in tests/fleet/test_supervisor_hosts.py.
