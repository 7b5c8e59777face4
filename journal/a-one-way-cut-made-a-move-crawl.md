# A one-way cut made a move crawl, or blocked a repair

**Found by.** An independent check of restores and maintenance, run by a model. The blocked repair was a suspicion from reading.

**How it showed.** The first spare answered, but could not dial the stopping agent. About 6 small values moved a second, against 3,900. And if the holder whose job a repair was could reach no spare, no other holder tried.

**Cause.** Each check began at the same spare and waited 5 s for it. Only the first holder by identity ever made a copy.

**Fix.** A host that takes over 2 s to fail a copy is left out for a second, and asked last for a minute. Each other holder tries a missing copy once in 10 s.

A silent host that is known by both a name and an address is still waited for under each, which can put a repair off by 5 s.

**Cost.** Two holders can now both make a copy, rarely. The surplus stays until the release.

**Test.** `test_a_host_that_was_slow_to_fail_a_copy_is_asked_last` and `test_another_holder_makes_the_copy_that_the_first_does_not` in tests/saved/test_checks.py.
