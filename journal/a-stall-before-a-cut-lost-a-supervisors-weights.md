# A stall before a cut lost a supervisor's weights

**Found by** an independent check of upgrades and the operator's tools, run by a model.

**How it showed.** The holders stalled for 7 s, and were then cut off for longer than `ttl_s`. The update's value expired, and no session could be set up.

**Cause.** The controller closed each silent connection in order, which is how an agent knows that a program has ended.

**Fix.** It first sends a last ping that says otherwise. Those bytes arrive whenever the hangup does, and 0.7.0 takes them for an ordinary ping.
A reset was rejected: the agent's answer to an earlier ping would use up its error, and the next read would see an ordinary end.

**Cost.** If the program ends before it reaches that holder again, its copy stays for a day.

**Test.** `test_hanging_up_on_a_stalled_holder_does_not_pass_for_the_programs_end`.
