# A first message needs its receiver's interpreter

**Found by** reading, and shown by an independent check of the manual's caveats, run by a model.

**Cause.** Under TLS, a worker shakes hands for each new link on a Python thread.

**A script that is ending.** A small `send` failed a healthy job with "did not answer for 6.5 s". The relay answers for a script that has ended, but looked only as the dial arrived.
The sender now asks the store, while it waits, whether that script has ended. If so its message goes to a link that nobody reads, as it would without TLS. Having the worker finish its handshakes first would still race with the relay.
It costs a request to the store for each slice of such a wait, in scripts only.

**A receiver that keeps its GIL.** A small first `send` took 11 s, with no error. The sender now gives the handshake up after a second, and sends that message in hellos, which the agent takes with no help from the worker.
It keeps the unanswered connection, and dials again once that shows that the worker is back. All go through one queue on the receiver's host, so none overtakes. That carries four messages of up to 32 KiB. Further ones still wait, which stays open.

**A receiver that hangs with its GIL.** The monitor excused such a dial for all of the hold, so a first sum with a hung member was left to `command_timeout_s`. A dial for a collective, or for a message
that no buffer would take, is now a wait for that worker while it holds its GIL. So it is judged as it is without TLS, unless the command does not wait for the dialling thread.

**Two mistakes,** found by an independent check of this fix, run by a model. Each hello kept a descriptor in the relay, which 63 senders used up. The relay now passes on only the hello.
And each message dialled and waited anew, which put a hang's error off to 40 s.

**A detour for 1 MiB,** as a link's buffer would take, was cut back. On a crowded machine, the 2,000 handshakes of those senders left one unanswered for 6.5 s, which ended a healthy generation.

**Rejected.**

- A handshake in native code. It would have to take the socket from the relay too, and the GIL is what keeps a fork from inheriting OpenSSL's locks.
- Buffering in the sender. Its own next hold would then keep the value from a receiver that waits, and get a sound link blamed.
- Completing the first connection. Its bytes could then overtake hellos that were still in the relay's queue.
- Showing every dial as a wait for its peer. Two members that open a slow link would look like a cycle.
- Judging a message that a buffer would take as a larger one is judged. A healthy receiver that keeps its GIL for 8 s would then end the generation, only under TLS.

**Tests.** The two on a first message in tests/io/test_tls_slow_peers.py, and test_tls_held_receivers.py. What stays open is `test_a_first_message_that_fits_a_links_buffer_does_not_wait_for_its_receivers_gil`.

**Cost.** While the GIL stays held, the first message takes a second, and each takes a connection. A hang's error is later by that time. Open links cost nothing more.
