# Small sessions starve `replace` and a drain

**Found by** an independent check of the supervisor, run by a model.

**How it showed.** `replace()` raised `FleetFull` after 30 s, while 90 one-worker sessions overtook it.

**Cause.** While any replica serves, a search does not wait, and leaves the line after each attempt.

**Open, and not tried.** A successor would have to keep its place, as a missing replica does.

**Test.** `test_small_sessions_do_not_starve_a_replacement`, an expected failure.
