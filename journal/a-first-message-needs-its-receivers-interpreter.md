# A first message needs its receiver's interpreter

**Found by** reading, and shown by an independent check of the manual's caveats, run by a model. Part of it is open.

**Cause.** Under TLS, a worker shakes hands for each new link on a Python thread.

**A script that is ending.** A small `send` failed a healthy job with "did not answer for 6.5 s". The relay answers for a script that has ended, but looked only as the dial arrived.
The sender now asks the store, while it waits, whether that script has ended. If so its message goes to a link that nobody reads, as it would without TLS. Having the worker finish its handshakes first would still race with the relay.
It costs a request to the store for each slice of such a wait, in scripts only.

**A receiver that keeps its GIL.** A small first `send` took 11 s, with no error. That is open. The handshake would have to move to native code, together with taking the socket from the relay,
and it relies on the GIL to keep a fork from inheriting OpenSSL's locks.

**Tests.** The two on a first message, in tests/io/test_tls_slow_peers.py. The second is an expected failure.
