# A store write that got Ctrl-C undid a later one

**Found by** independent checks of the store and of a record of clients' requests, run by a model.

**How it showed.** A proxy delayed one `set`, which got Ctrl-C. The same thread then set a new value, which was acknowledged. Two seconds later the old value was back.

**Cause.** An abandoned write was cancelled only when its connection's id was next used. With several threads, the next call could take another connection, or the pool could
be full and throw the id away.

**Fix.** The id of a write in doubt goes into a set and is never used again. Every later call, reads too, first sends `Retire` for those ids, and the store then
refuses any write from them. The first plan was to reconnect under the old id, as before. That needs a new descriptor at both ends, and two threads that do it at once
cut each other off. `Retire` goes over any connection and can be repeated.

Settling the write before Ctrl-C returns would also cover other clients, but would hold Ctrl-C for as long as the store is silent.

**Test.** `test_an_interrupted_write_cannot_land_after_a_call_on_another_connection`, in tests/store/test_store_writes_last.py.
