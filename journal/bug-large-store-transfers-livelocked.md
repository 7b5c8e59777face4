# 64 large reads livelocked the store

**Found by** independent checks of the store and of a record of clients' requests, run by a model.

**How it showed.** 64 workers each read 15 MiB. No reply ever finished, and the session ended with `StoreLost`.

**Cause.** Past its budget for buffers, the store dropped the connection that had held bytes longest, which was the one nearest to finishing. Its retry evicted the next. Large writes could do the same.

**Fix.** A transfer of over 64 KiB gets room before it starts, and keeps it. A read without room is answered "ask again", which counts as a sign of life. A large request first asks for room with a small frame.
Only a transfer that has moved nothing for 3 s is dropped, and only when another needs its room. Leaving requests unread would have been simpler, but looks like a silent link after 6.5 s.

An independent check of that fix, run by a model, brought the livelock back with 64 readers at 300 kB/s. The store dated movement by its socket becoming writable, which a 4 MiB buffer does less often than every 3 s. Readers now
say how much they have, as the store does. Their retries had then failed too, because bytes that were moved a second time counted as silence. Those now stop the clock, without setting it back.

**Cost.** A request of over 64 KiB takes one more round trip.

**Tests.** `test_transfers_past_the_budget_take_turns_and_none_is_cut_off` and the tests of slow transfers, in tests/store/test_store_under_load.py.
