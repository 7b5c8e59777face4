# A loop that begins during a change's wait

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A loop began 2 s into a change's wait of 4 s. Neither its stop nor `Refused` came in 45 s.

**Cause.** The commands to wait for were listed once.

**Partly fixed, and still open.** After a wait of over 0.25 s they are listed once more. A loop that begins during that second wait, or a brief first one, is still passed. Waiting until all streams are idle would starve the change on a busy session, and holding others back meanwhile would hold back the loop's stop.

**Cost.** A change can wait twice as long.

**Test.** `test_a_change_is_refused_behind_a_loop_that_began_during_its_wait`, and the expected failure `test_a_change_is_refused_behind_a_loop_that_began_during_its_last_wait`.
