# A restore's search held up its session's ending

**Found by.** A check of clients' records under SIGTERMs and bad links, run by a model.

**How it showed.** A restore raised `HostLost` 5 s after the session's other calls.

**Cause.** It looked for an ending only once its first search was over, and that was waiting for a silent host.

**Fix.** It looks four times a second.

**Not kept, and wrong guesses.** The same check once saw a save's future end 12 s after a fault. That stays. Its parts are with the agents by then, and ending it with the session would throw away the one copy of what the lost workers had.

**Cost.** None.

**Test.** `test_a_restore_that_is_still_searching_raises_its_sessions_ending` in tests/saved/test_lifetimes.py.
