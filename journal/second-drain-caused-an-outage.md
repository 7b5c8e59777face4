# Draining two hosts in a row ended the serving session

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** The host of a successor was drained during its set-up. The serving session was then restarted, with an idle
host to spare.

**Cause.** Discarding the successor was reported as `FleetFull`, which was taken to mean that no second session fits.

**Fix.** A successor that is draining is just dropped, and another is set up.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_second_drain_during_a_move_causes_no_outage`.
