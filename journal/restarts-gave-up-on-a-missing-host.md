# `--max-restarts` gave up when a host was away for 5 s

**Found by.** An independent check of the clients and collectives, run by a model.

**How it showed.** With ten restarts allowed, an agent that came back after 12 s ended `oarlock run` at the first.

**Cause.** A restart waited a session's usual 5 s for hosts, and its `FleetFull` was not counted as a failed attempt.

**Fix.** Each restart waits 120 s, and a refusal uses up only that restart.

**Test.** `test_a_restart_waits_for_a_host_that_comes_back` in tests/host/test_run_scripts.py.
