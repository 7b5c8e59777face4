# A failed save was kept after a cut

**Found by** an independent check of clients' records, run by a model. 0.7.0 has it too.

**How it showed.** Agents' replies were dropped for 14 s. A save raised `Unavailable`, but both hosts kept it for its time to live, with no handle to release it. A stopping agent waited for it.

**Cause.** The hosts had confirmed it. Its release was sent once, or to a worker's host only until the generation ended, which the same cut caused.

**Fix.** Once any host has been asked to confirm, the release is repeated until each answers, for up to `ttl_s` or a day.
A host cannot tell a lost answer from one that arrived, so if the program exits before the cut heals, only the time to live frees it.

**Cost.** None while hosts answer.

**Test.** `test_a_save_that_fails_after_a_host_has_confirmed_it_keeps_nothing`.
