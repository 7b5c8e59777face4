# A wait misses a key while its first request is lost

**Found by** reading the fix for [a wait that missed a key](bug-a-wait-missed-a-key.md), and reproduced by a model. An independent check of the manual's caveats, run by a model, showed it again.

**How it shows.** A proxy drops a wait's first request. Another client sets the key and deletes it before the retry, and the wait times out.

**Cause.** A wait is dated by the store's first reply. Until then, the store cannot tell this key from one that went just before the call, which must not count.

**An attempt that failed.** In a prototype the store noted when it deleted each key, and each request said how old its wait was. That found the key. But the two clocks must then keep pace.
With the store's clock held still for a second, as a suspended virtual machine's is, a wait returned for a key that had gone before the call. That lets a correct program through a barrier
too early. The fault is an error, and only in a program that deletes a key with no word from its waiters.

**Why no fix is possible without clocks.** The store gets the same requests in the same order, whether the call began just before the key came or just after it went.

**Fix.** The clocks are used, but only to refuse. A wait's second request says how old the wait is. If a missing key was deleted more recently than that, the wait raises `Refused`, and does not claim that the key never came.
A clock that stands still can now cause a needless refusal, and never an early return. A first version took a tenth off the age, in case a clock was being slewed. It missed a key that came a millisecond into a delay of a second.

The second version still missed such a key in one test run of twelve, when the second request itself took longer than that millisecond. So if the first request had to be sent again, the last one adds 3 s to the age.
That can only turn a `TimeoutError` into `Refused`.

**What remains.** If the first request was slow but not lost, a key is still missed if it came and went within the time that the second takes to arrive.
Adding the first round trip to the age was tried. One rank deleted a key, and after a barrier another waited for it, which must time out. 477 of 1,000 such waits were refused.

No version can close it. The caller's thread may lose its core as it enters `wait`, before it has read any clock, and the key may come and go meanwhile. Nothing then differs from a call that began later.
So a wait takes effect at some moment during the call, as every other request does.

**Tests.** `test_a_wait_whose_first_request_was_lost_never_says_that_its_key_did_not_come`, and for the rest the expected failure `test_a_wait_sees_a_key_that_came_and_went_within_one_trip_of_a_slow_link`.

**Cost.** A field in the request, and about 80 bytes for each deleted key that the store remembers.
