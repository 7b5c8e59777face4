# Small sessions starved `replace` and a drain

**Found by** an independent check of the supervisor, run by a model.

**How it showed.** `replace()` raised `FleetFull` after 30 s, while 90 one-worker sessions overtook it.

**Cause.** While any replica serves, a search does not wait, and it left the line after each attempt.

**Fix.** A successor keeps its place, as a missing replica does, until 30 s have brought it no more slots.

**Cost.** One that will never fit keeps free slots idle for those 30 s.

**Test.** `test_small_sessions_do_not_starve_a_replacement`.
