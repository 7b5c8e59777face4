# One wrong DNS answer left later saves with one copy

**Found by** an independent check of upgrades and the operator's tools, run by a model.

**How it showed.** For one save, the second of two names led to the first host. Every later save of that generation was confirmed with one copy, or refused.

**Cause.** The generation remembered that the names were one agent, and so never asked the second again.

**Fix.** Each save finds that out for itself. A connection still leads to the wrong host until it has been idle for 5 s.

**Cost.** A list with two names for one agent costs each save one more request.

**Test.** `test_a_name_that_once_led_to_the_wrong_host_gets_later_copies`.
