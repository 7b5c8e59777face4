# A host that was upgraded but not restarted refused every session

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** It showed as healthy with all slots free, so sessions were placed there and got `Refused`, beside an idle good
host.

**Cause.** Only a template found the mismatch, after placement.

**Fix.** The agent looks at its installed version whenever it is asked for slots or for its status, and offers none if that has
changed.

**Test.** `tests/fleet/test_host_fitness.py`: `test_an_upgraded_host_is_skipped_until_its_agent_restarts`.
