# A restore's search held up its session's ending

**Found by.** A check of clients' records under SIGTERMs and bad links, run by a model.

**How it showed.** A restore raised `HostLost` 5 s after the session's other calls.

**Cause.** It looked for an ending only once its first search was over, and that was waiting for a silent host.

**Fix.** It looks four times a second. A search that has waited for one silent host also gives its second round of questions only 2 s, since a renewal in that check took 15 s.

**Not kept, and wrong guesses.** The same check once saw a save's future end 12 s after a fault. That stays. Its parts are with the agents by then, and ending it with the session would throw away the one copy of what the lost workers had.

**Cost.** None.

**Test.** `test_a_restore_that_is_still_searching_raises_its_sessions_ending` in tests/saved/test_lifetimes.py, and `test_a_spare_that_falls_silent_during_a_search_costs_no_second_wait` in test_faults.py.
