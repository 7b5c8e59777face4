# The save checks excused too much

**Found by.** An independent review of the checks, run by a model.

**How it showed.** The fault runs passed on 0.7.0, which lost values in ordinary maintenance. They excused a loss if enough hosts had been lost anywhere, a miss or a failed save at the briefest silence, and a value that came back after
its release. They timed only restores that failed, and saved nothing large enough for forked copiers.

**Cause.** The record said where a value was first saved, and not where it had moved, so the checks had to guess.

**Fix.** Each array begins with a label, and the conductor reads those from the agents' memory files: after each call, whenever the fleet is whole, and from an agent that it has stopped and is about to kill.
A loss needs as many kills of real holders as there are copies, each within 10 s of the last. A miss needs each holder dead or out of reach for 4 s. Every restore is timed.
New seeds do an operator's work. On 0.7.0, 5 of the first 10 lose the value that a paused supervisor keeps. None of them showed 0.7.0's losses at SIGTERM; tests/saved/test_stopping.py does.

**Not kept, and wrong guesses.** On nearly full hosts the save that was to meet a fault was often refused, so two runs of ten passed with no fault at all. Such a fault now strikes the holder of an older value.

**Cost.** `make chaos` has 10 more runs, of one to three minutes each.

**Test.** tests/promises/test_save_checks.py gives the checks records that are just right and just wrong.
