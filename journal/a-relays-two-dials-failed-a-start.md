# A relay's two slow dials failed a start

**Found by** a test of slow connections under TLS.

**How it showed.** Each of a relay's two connections to the store took 3.5 s, and the start failed with `HostLost`.

**Cause.** Under TLS, the link for output needs a handshake with the relay, which is blocked in those dials. The controller gave that link the 6.5 s of one connection.

**Fix.** It gets the 9 s that delays may add up to. The relay reports between its dials, so a host that falls silent is still found by its heartbeats.

**Rejected.** Running the relay's loop during the dials. A lease could then start workers before the connection that they inherit exists.

**Test.** `test_a_start_outlasts_a_relays_slow_dials_to_the_store` in tests/io/test_tls_takeover.py.

**Cost.** If only that link is silent during a start, the error takes 2.5 s longer.
