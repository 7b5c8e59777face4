# No standby was kept while the other hosts were drained or full

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** The serving host had room, but was used only if the other host was down.

**Cause.** The fallback asked whether the other hosts' capacity was too small, and a drained or full host keeps its capacity.

**Fix.** A standby shares the serving hosts whenever the others have no room, unless a retiring session is about to free some.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_standby_shares_the_serving_host_when_the_other_is_of_no_use`.

**What that broke.** A later check undid the drain, and the standby stayed on the serving host, where one fault takes both. The supervisor
now keeps asking the other hosts for room, within its back-off and without reporting a refusal, and drops the sharing standby once a better
one is set up. The test is `test_a_standby_returns_to_its_own_host_after_a_drain_is_undone`.
