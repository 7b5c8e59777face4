# A cut gave a service's other slots away

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** One of a full service's two hosts was cut off for 10 s. A new session took a slot on the other, and the service stayed down while it ran.

**Cause.** A search asked for no place in line if the hosts that answered were too small.

**Fix.** A recovery keeps its place unless every host has answered.

**Cost.** If the silent host never returns, those slots stay idle until the recovery leaves the line. An independent check of this fix, run by a model, found them still closed to a new session after 30 s, and saw no bound.

**Test.** `test_a_service_keeps_its_place_on_its_other_host_while_one_is_silent`.
