# A move dropped a renewal or a release

**Found by.** An independent check of saved values, run by a model.

**How it showed.** 13 and 21 of about 2,250 renewals that were aimed at a stopping agent returned True, and their values expired at the old time. Once, a released value outlived its release.

**Cause.** The claims went to the new holder with the message that confirmed its copy. A later renewal only queued another check, and the agent exited before that ran. After a release, the new holder was never noted as a peer at all.

**Fix.** Before it gives up a copy, a host shares the claims once more with all holders, and again if they have changed meanwhile. It notes a holder as soon as that answers. An agent exits only once no check is queued.

**Not kept, and wrong guesses.** Repeating until nothing has changed would never end for a value that is restored all the time over a slow link, so it stops after three. A renewal after that is sent on to the new holders, and is also shared before the exit.

**Cost.** One more message for each value that moves.

**Test.** `test_a_renewal_during_a_move_is_passed_on_before_the_copy_goes` and `test_a_release_during_a_move_frees_the_new_copy` in tests/saved/test_checks.py.
