# A dialler that was held by the GIL blamed the link

**Found by** independent checks of the store, of PyTorch's backend and of a record of clients' requests, run by a model.

**How it showed.** A thread held a worker's GIL for 12 s, inside `busy`, just as its first sum dialled a peer. The session ended with `LinkFailed`. `status()` and a start failed in the same way.

**Cause.** A listener drops a handshake after 10 s, and only pushes dialled again. Time limits on dials also went by the wall clock, so they ran out while their own thread could not look.

**Fix.** `dial` itself tries again after any failure that took longer than the listener's patience, and pushes' own loop is gone. `deadline` counts only time in which its thread ran. Dialling again only if the hello had not been
sent was considered. A write to a connection that the far end has dropped still succeeds, so that would miss a hold just before the hello.

With lines delayed at random, the new test failed once in five runs. If the monitor had seen the dial before the hold, and saw it again after, it counted the hold against the peer. A dial is now owed from the end of
the dialler's last hold, as unread bytes already were.

**Tests.** tests/io/test_held_diallers.py.
