# A wait missed a key that came and went, and a crowd of waits was refused

**Found by** an independent check of the store, run by a model.

**How it showed.** One of eight waiters was paused for a second, while the key was set and deleted. It timed out, and the others returned. Separately, 403 of 1,024 clients that each
waited for 1,024 keys got `Refused`, from a limit that no page stated.

**Cause.** A wait is a series of requests of half a second, and the store knew of it only during each. Each request also registered all of its keys anew, against a budget.

**Fix.** The store counts deletions and remembers deleted keys. A request carries the count from the reply before, and a key has existed if it is there or was deleted since. A wait's first
request holds for no time, since nothing would date it if it were lost. With that, a waiter needs to be registered on only one missing key, so the budget and its refusal are gone.

Keeping waiters registered between requests was the other way. It would have had to survive reconnections, and so keep the keys of every client that died while waiting.

**Cost.** A wait that blocks takes one more round trip. The store keeps up to 128 MiB of deleted keys. A waiter that is away for longer than those reach back is refused.

**Tests.** `test_a_wait_sees_a_key_that_came_and_went_while_it_was_away`, in tests/store/test_store_writes_last.py, and `test_a_crowd_may_each_wait_for_the_most_keys`, in
tests/store/test_store_under_load.py. The simulation now checks every wait against the keys' history.
