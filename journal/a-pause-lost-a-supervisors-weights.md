# A pause lost a supervisor's weights

**Found by.** An independent check of saved values, run by a model.

**How it showed.** The controller was stopped for 30 s, and its update's weights had `ttl_s=20`. They expired, and no session could be set up until the next update. An 11 s hold of the GIL did the same with `ttl_s=12`.

**Cause.** The supervisor's claim had the saver's time to live, and only the controller renewed it.

**Fix.** The claim is tied to the connection that renews it, which the controller keeps open. A program that dies closes that, and the claim then runs out after `ttl_s`, or 20 s if that is longer. A connection that falls silent,
or a value that moves to another host, gives the claim a stand-in that lasts a day. The program's next renewal or release ends the stand-in.

**Not kept, and wrong guesses.** A claim that always lasts a day is simpler. But a server that keeps crashing would fill its fleet, and no call frees another program's claim. Holders only ever put an expiry off, which is why the long claim is one of its own that can be released.

An independent check of the first fix, run by a model, found two faults. A firewall that answered with resets for 50 s still lost the weights, since every ending but silence passed for a death. Now only an orderly close does
(`test_only_an_orderly_close_passes_for_a_supervisors_death`). A TCP proxy that closes in order, and then stays down, cannot be told from a death. And a program that was killed just after a drain left its stand-in for a day.
The drained host now releases that when it sees the connection close (`test_a_supervisors_death_reaches_the_host_that_its_value_has_just_moved_to`).

**Cost.** If a supervisor's whole host vanishes, its weights take room for a day. It keeps a connection to each holder.

**Test.** `test_what_a_supervisor_keeps_outlasts_a_pause_of_its_program` in tests/saved/test_lifetimes.py, and `test_a_supervisors_claim_outlasts_its_pause_but_not_its_death` in test_checks.py.
