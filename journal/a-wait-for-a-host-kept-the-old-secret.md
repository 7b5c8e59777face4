# A wait for a host kept the old secret

**Found by.** `test_a_supervisor_follows_a_change_of_the_secret`, which failed once in a full run on a busy machine.

**How it showed.** The agent came back with a new secret, which the controller had too. `current()` raised `Refused`, for different secrets.

**Cause.** A placement read the secret once, and then waited for its hosts. The test usually changed the secret before the restart began, and that time just after.

**Fix.** After a refusal it reads the secret again. If that has changed, it goes on within the same time limit.

**Test.** `test_a_supervisor_follows_a_change_of_the_secret_while_it_waits_for_its_host` in `tests/fleet/test_supervisor_hosts.py`, which forces that order.
