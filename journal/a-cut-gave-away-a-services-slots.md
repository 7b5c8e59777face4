# A cut gave a service's other slots away

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** One of a full service's two hosts was cut off for 10 s. A new session took a slot on the other, and the service stayed down while it ran.

**Cause.** A search asked for no place in line if the hosts that answered were too small.

**Fix.** A recovery keeps its place unless every host has answered.

**Cost.** If the silent host never returns, those slots stay idle [for 30 s](a-service-that-could-not-fit-blocked-its-hosts.md). The host that was cut off needed [another fix](a-returning-host-went-to-a-new-session.md).

**Test.** `test_a_service_keeps_its_place_on_its_other_host_while_one_is_silent`.
