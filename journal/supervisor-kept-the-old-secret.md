# A supervisor never read a changed secret

**Found by.** An independent check of fleets, run by a model.

**How it showed.** After the secret was rotated, `current()` raised `Refused` for good, while a new `Session` worked.

**Cause.** A placement read the secret once, and the supervisor restarted the same placement at every attempt.

**Fix.** A placement that holds no slots reads it again.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_supervisor_follows_a_change_of_the_secret`.

**Other attempts and costs.** Reading it at every restart was not built: agents that run on still have the old one, and a restart
on them must work.
