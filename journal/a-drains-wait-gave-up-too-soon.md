# `drain --wait` gave up too soon

**Found by.** An independent check of the operator's commands under network faults, run by a model.

**How it showed.** The host that should take a value was cut off for 10 s, and the command said that there was no room. It also failed at once when the draining host paused for 3.7 s.

**Cause.** The agent reported any failure to copy as a lack of room, and the command did not repeat a poll that failed.

**Fix.** There is no room only if every host that could take a copy has refused it. Otherwise the command says what it waits for, once a minute. It polls until `--timeout`, and then says that it could not reach the host.

**Not kept.** The first fix repeated every failed poll in silence. An independent check of it, run by a model, killed the agent, and the command would have said nothing for an hour. It now says so within seconds,
and fails once its connections have been refused for 10 s (`test_a_drain_fails_soon_once_its_agent_has_died`).

**Cost.** With one host dead and the rest full, it waits until its timeout.

**Test.** `test_a_drain_waits_for_a_host_that_is_out_of_reach_and_through_its_own_pause` in tests/saved/test_stopping.py.
