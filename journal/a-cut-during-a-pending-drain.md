# A cut during a pending drain ends the service

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** A session had nowhere to go from a draining host, and its other host was cut off for 10 s. It never came back until the drain was undone.

**Cause.** A failed search frees the held slots, and a draining host gives none out again.

**Open, and not tried.** The reservation would have to outlive both the search and the failed start that owns it.

**Test.** `test_a_service_with_nowhere_to_go_from_a_drain_outlasts_a_silence_of_its_other_host`, an expected failure.
