# A preload that hung on one host stopped all recovery

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A standby's preload stalled on a file. The serving session then lost a worker, and nothing restarted it or told
`on_failure`, though its own host was free. `close` took 30 s.

**Cause.** No job starts beside a session's start, and only `set_up` and `on_failure` could be taken for hung. A start waits for imports
for `command_timeout_s`, and the error at that limit named no host to avoid.

**Fix.** The wait for a preload asks the supervisor whether to go on. One that has taken 5 s and twice the longest so far is given up if
anything waits for it, and its host is blamed. A start that is itself needed gets twice as long at each try, and one that `replace()` is
waiting for has that call's patience, unless a drain is waiting too. A later check found that case: `test_a_replacements_preload_that_hangs_does_not_stop_a_drain`.

**Test.** `tests/fleet/test_supervisor_waits.py`: `test_a_preload_that_hangs_on_one_host_does_not_stop_recovery` and
`test_a_preload_that_has_become_slow_gets_through`.

**Other attempts and costs.** Going on beside it, as for `set_up`, was not built: starts share the supervisor's record of hosts, and a
restart holds its old session's lock. A preload that suddenly takes much longer is begun again, which can triple the time to recover.
