# One host's refusal made a supervisor give up

**Found by.** Independent checks of the operator's tools and of clients' records, each run by a model.

**How it showed.** `current()` raised `Refused` at once when an agent was restarted with SIGTERM. One listed host of another
version cost the standby, and turned a short outage of the good host into `Refused`.

**Cause.** A quitting agent answered with a refusal, and any refusal was final whenever the hosts that had answered were too few.

**Fix.** A quitting agent says that it cannot start workers for now. `Refused` needs every host to have answered or refused, so a
wrong secret everywhere still fails at once.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_an_agent_that_is_shutting_down_is_waited_for_like_one_that_is_down` and
`test_a_refusing_host_is_no_reason_to_stop_waiting_for_one_that_is_down`.
