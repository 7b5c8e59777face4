# A slow lookup passed for a silent holder

**Found by** an independent check of upgrades and the operator's tools, run by a model.

**How it showed.** With a dead first nameserver, each new process's `renew()` said False, and the value expired.

**Cause.** The lookup's 5 s counted against the 5 s for connecting.

**Fix.** A lookup has its own 12 s, as in placement.

**Cost.** A dial by name looks it up twice. While DNS is wholly silent, a name that the process has never resolved fails after 12 s, and not 5.
An independent check of the fix, run by a model, showed that it also took `Unavailable` past its 10 s. So a restore gives a dial 7 s: `test_a_restore_does_not_wait_as_long_as_a_lookup_may_take`.
It doubled a stopping agent's time too, so agents keep 5 s. They ask again, and then have the late answer.

**Test.** `test_a_slow_lookup_does_not_count_as_a_holders_silence`.
