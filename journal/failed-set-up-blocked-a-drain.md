# A `set_up` that failed blocked a drain

**Found by.** An independent check of fleets, run by a model.

**How it showed.** A standby whose set-up raised was started on the drained host again and again. After a first set-up had raised,
its session kept the host too.

**Cause.** The failed session kept its slots for the next attempt, and held slots were used even on a draining host.

**Fix.** Only an outage may use a draining host. A spent session there is discarded while another serves, or while the supervisor
waits to be asked again.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_a_set_up_that_fails_does_not_block_a_drain`.
