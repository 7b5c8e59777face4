# `recover()` hid hangs, and hung on a full store

**Found by** independent checks of clients' records against the promises, and of sums and messages, both run by models.

**How it showed.** With a hung stage or a silent link, `recover()` and all behind it waited with no error for the 40 s that were watched. With the store nearly full, it raised on some ranks, and the stream ran nothing more.

**Cause.** Workers met in the store, and counted their wait as progress, so that a long command would not be called stuck. Those that found no room never arrived.

**Fix.** They meet in a collective that skips the comparison of failures. The monitor sees it like any other, and it needs no store.

**Tests.** `tests/health/test_recover_waits.py`.

**Cost.** Availability: a rank that keeps `recover()` waiting for `stall_timeout_s`, with no progress and outside `busy`, now ends the generation.
