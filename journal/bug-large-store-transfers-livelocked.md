# 64 large reads livelocked the store

**Found by** independent checks of the store and of a record of clients' requests, run by a model.

**How it showed.** 64 workers each read 15 MiB. No reply ever finished, and the session ended with `StoreLost`.

**Cause.** Past its budget for buffers, the store dropped the connection that had held bytes longest, which was the one nearest to finishing. Its retry evicted the next. Large writes could do the same.

**Fix.** A transfer of over 64 KiB gets room before it starts, and keeps it. A read without room is answered "ask again", which counts as a sign of life. A large request first asks for room with a small frame.
Only a transfer that has moved nothing for 3 s is dropped, and only when another needs its room. Leaving requests unread would have been simpler, but looks like a silent link after 6.5 s.

**Cost.** A request of over 64 KiB takes one more round trip.

**Test.** `test_transfers_past_the_budget_take_turns_and_none_is_cut_off`, in tests/store/test_store_under_load.py.
