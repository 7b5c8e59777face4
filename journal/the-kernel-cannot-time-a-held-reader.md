# The kernel's counters cannot time a link to a held reader

Three open bugs share a cause: a thread that needs the GIL times a link, so holds delay the error of a silent one. They concern [a worker's reads](a-held-reader-dates-a-silence-late.md),
[a push](a-workers-holds-delay-a-silent-push.md), and the controller's requests to the store. Independent checks, run by models, found them.

**The idea.** The native heartbeat would report each socket's counters, which need no GIL.

**What was tried.** A writer sent through a proxy to a reader that did not read for 8 s. In a second run the proxy swallowed everything after 0.5 s.

| | Since the last bytes came | Unread | Unacknowledged at the writer |
|---|---|---|---|
| Sound | 7.76 s | 128,512 bytes | Nothing |
| Silent | 7.75 s | 128,512 bytes | Nothing |

A hold fills the socket, and then no counter tells the two apart until Python has emptied it. Timing by them would end `test_a_long_hold_in_the_middle_of_a_transfer_gets_no_link_blamed`.

**What they could do.** They would help where the socket never fills, or where packets are dropped while it has room. That was not built, since it closes none of the three.
A silent request to the store is also owed its retries, and each step of those waits for a hold.

**What would do.** Readers, and a client of the store, that need no GIL at all.
