# An agent said nothing of a renewal that it could not read

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** Root moved new files of mode 600 into the folder of an agent that ran as another user. `oarlock status`, which the manual gave as the check, passed. The host dropped out when the old certificate expired.

**Cause.** The last good pair stood in, in silence. `status` read the files as its own user.

**Fix.** The agent logs the reason, and the manual says to run the check as the agent's user.

**Not done.** Calling the agent unhealthy would take its slots away in the middle of every ordinary renewal, and a liveness probe would restart it under its sessions. So the host still drops out at expiry if nobody checks.

**Test.** `test_an_agent_logs_a_renewal_that_it_cannot_use` in `tests/io/test_tls_renewal.py`.
