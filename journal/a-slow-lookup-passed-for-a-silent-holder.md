# A slow lookup passed for a silent holder

**Found by** an independent check of upgrades and the operator's tools, run by a model.

**How it showed.** With a dead first nameserver, each new process's `renew()` said False, and the value expired.

**Cause.** The lookup's 5 s counted against the 5 s for connecting.

**Fix.** A lookup has its own 12 s, as in placement.

**Cost.** A dial by name looks it up twice. While DNS is wholly silent, a name that the process has never resolved fails after 12 s, and not 5. That can delay `Unavailable`, or a stopping agent's move.

**Test.** `test_a_slow_lookup_does_not_count_as_a_holders_silence`.
