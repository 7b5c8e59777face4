# The search for a marker stopped renewals

**Found by** an independent check of the fixes, run by a model. 0.7.0 was right.

**How it showed.** Beside millions of tokens in a global, a tiny save with a marker took minutes. Another value expired meanwhile, though it was renewed each second.

**Cause.** The search for the marker's names visited every number, on the thread that talks to hosts. Only each container's length was limited.

**Fix.** It looks at about 2,000 members behind each variable, the nearest first, and enters no number or text. A result is reused for ten times as long as it took.
One budget for the whole search was rejected: a wide table would hide a constant that lies deeper in another variable.

**Cost.** A marker that lies behind more than that in one variable has no name there.

**Test.** `test_a_search_gives_up_on_a_scripts_data` and `test_a_renewal_passes_saves_that_wait_for_their_searches`, since [this fix was replaced](a-search-that-was-cut-short-named-a-marker.md).
