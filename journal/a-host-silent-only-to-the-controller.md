# No switch from a host that is silent only to the controller

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** A sound standby went unused for 6.5 s, and over 60 requests failed.

**Cause.** Only late heartbeats at the store make a session suspect.

**Open, and not tried.** The monitor would have to count the controller's silent link too, without taking a busy controller for one.

**Test.** `test_a_standby_takes_over_from_a_host_that_is_silent_only_to_the_controller`, an expected failure.
