# A local start raised `ChannelError`

**Found by.** An independent check of fleets, run by a model.

**How it showed.** Killing a local session's agent as it loaded gave an error that `Session` does not list. A moment later the
same kill gave `HostLost`.

**Cause.** Placement raised its own error for that window.

**Fix.** It raises `HostLost` too.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_local_agent_that_dies_as_it_loads_is_a_lost_host`.
