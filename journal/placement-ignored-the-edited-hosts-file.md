# Restarts and `replace()` ignored an edited hosts file

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** After `slots=2` was set for a host, a supervisor's next session had 4 workers there. A host that was deleted
from the file stayed in use.

**Cause.** Held slots and the old layout were reused with no look at the list.

**Fix.** Ranks that the list no longer allows where they are count as lost, in `restart()` too.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_supervisors_next_session_obeys_the_hosts_file_as_it_is_now` and
`test_a_restart_leaves_a_host_that_is_no_longer_listed`.
