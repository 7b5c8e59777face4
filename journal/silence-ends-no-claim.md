# Silence ends no claim

**The problem.** A supervisor that was paused or cut off for over a day lost the weights that only it kept. [An audit of the manual's caveats](what-still-ends-or-pins-a-saved-value.md), by a model, found it.
Holders cannot tell a silent program from a lost one, so any bound loses somebody's data. The day was there because nothing could free another program's claim.

**The rule.** A claim ends only when it is released, or when a holder sees its program die. A first trial changed only the constant to infinity. That leaks each lost supervisor's weights for good, and a stopping agent waits for ever with the last copy. So an operator can now see such values, and free them.

| Question | Choice | Not chosen |
|---|---|---|
| What does `oarlock release` end? | The saver's claim, and those of supervisors that no holder has heard for 20 s. They renew every 5 s at most. | Every claim. An owner is the *trainer's* name, so freeing a lost supervisor's weights would take those of its live successor too. |
| Who judges silence? | The command, after it has heard all hosts. It then sends the usual `Release`. | Each agent by itself, which is less code. One that is cut off from the supervisor would release the claim, and tell the others later. |
| How does it list values? | The status request may carry names, and its answer lists up to 2,000. Older agents ignore them, and are reported. | A new request, which needs a new version of the holders' messages. |
| How does an operator know whose claim it is? | A claim's id now begins with its program's host and pid. Older agents pass any id on. | A field for it, which they would drop. How long it has been silent is not shown either: that needs another clock in each hold. |

**Cost.** A holder remembers a supervisor's release for good, so that one which returns after years hears of it. That table keeps its bound of 250,000 values.
An agent of 0.8.0 that hears a renewal itself still counts a day. If the only holder in touch with a supervisor is out of the operator's reach, `release` takes that supervisor for silent. It names the host that did not answer.

**Tests.** `test_a_supervisors_claim_outlasts_a_silence_of_over_a_day`, on a simulated clock, and `tests/saved/test_release.py`, on real agents.
