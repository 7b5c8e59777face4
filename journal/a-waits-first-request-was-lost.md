# A wait misses a key while its first request is lost

**Found by** reading the fix for [a wait that missed a key](bug-a-wait-missed-a-key.md), and reproduced by a model. It is still open.

**How it shows.** A proxy drops a wait's first request. Another client sets the key and deletes it before the retry, and the wait times out.

**Cause.** A wait is dated by the store's first reply. Until then, the store cannot tell this key from one that went just before the call, which must not count.

**An attempt that failed.** In a prototype the store noted when it deleted each key, and each request said how old its wait was. That found the key. But the two clocks must then keep pace.
With the store's clock held still for a second, as a suspended virtual machine's is, a wait returned for a key that had gone before the call. That lets a correct program through a barrier
too early. The present fault is an error, and only in a program that deletes a key with no word from its waiters.

**Why no fix is possible without clocks.** The store gets the same requests in the same order, whether the call began just before the key came or just after it went.

**Test.** `test_a_wait_sees_a_key_that_came_and_went_while_its_first_request_was_lost`, an expected failure in tests/store/test_open_store.py.
