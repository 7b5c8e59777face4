# Strangers' connections ended a session

**Found by** an independent check of TLS, run by a model. Part of it is open.

**How it showed.** Connections without the secret, made quickly enough to an agent's port, ended any session that needed a new one, with `LinkFailed`.

**Causes.** A full table of handshakes dropped its oldest, whoever's it was. And each stranger cost a handshake, so the listener's queue overflowed, and the kernel dropped a session's connections with the rest.

**Fix.** A listener remembers the addresses that have proved the secret, and counts the failures of others. These runs were on loopback with TLS, on a busy machine, against about 80,000 attempts a second or more. The times are for a new stream's first sum and a push.

| Change, each on top of the last | Outcome |
|---|---|
| None | The session ended. |
| The greediest address loses its oldest. While the queue is long, a failing address gets a hangup and no handshake. | From one address, up to 4.6 s: Python cannot hang up as fast as others connect. |
| Before the queue overflows, a socket filter has the kernel drop those addresses for 2 s. | 0.1 s, also at 180,000 a second |
| A connection that is reset before it is accepted counts as a failure too. | 0.1 s from over 100,000 addresses, which until then still ended the session |

**What remains.** Strangers at one of the fleet's own addresses look like the session until the proof. A flood from hundreds of addresses shuts out a host that has never dialled this listener. The filter is for IPv4, so IPv6 gets only the hangups.

**Tests.** tests/io/test_strangers.py, with an expected failure for the first of those: `test_strangers_at_a_sessions_own_address_push_out_none_of_its_handshakes`.

**Cost.** One more system call for each accepted connection.
