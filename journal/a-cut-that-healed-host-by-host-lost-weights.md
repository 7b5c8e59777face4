# A cut that healed host by host lost a supervisor's weights

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Parts lacked copies, and their supervisors were cut off for twice `ttl_s`. One host came back 8 s before the other. That other then freed last copies, and 2 of 6 supervisors lost their weights.

**Cause.** Silence gave a claim a [stand-in](a-pause-lost-a-supervisors-weights.md) for a day, and the next renewal released that. A holder could hear of the release in an answer, which has no claims, and so be left with none.

**Fix.** A claim always has its stand-in, and each renewal extends both. Only the claim's release or its program's death releases it. Whoever hears of a death keeps the value for `ttl_s` more, in case that was wrong.
So silence, resets and moves need no code of their own.

**Rejected.** Giving the short claim back at each release of a stand-in. A holder that stayed cut off would still have lost its copy after `ttl_s`.

**Cost.** Holders tell each other of two claims for each supervisor, and remember its release for a day.

**Tests.** `test_a_renewal_elsewhere_takes_nothing_from_a_holder_that_is_still_cut_off` and `test_a_supervisor_that_was_taken_for_dead_has_time_to_claim_anew`.
