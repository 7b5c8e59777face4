# A renewal that was dated ahead ended sessions

**Found by** an independent check of large transfers, run by a model.

**How it showed.** A certificate was signed on a machine whose clock was 5 s ahead. The next `put` ended the generation with "certificate is not yet valid", though the old certificate was good.

**Cause.** A process took any certificate that matched its key, and forgot the last.

**Fix.** It first shakes hands with itself, as agents already did for their health pages. If the new pair is refused and the old one is accepted, it keeps the old one, and tries again each second.
That also covers a renewal that has expired, or whose authority is not yet in `ca.crt`.

Holding every new certificate back for a minute would also cover a peer whose own clock is behind. It was not built, since changed files must apply to the next connection.

**Tests.** `test_a_renewal_that_would_be_refused_ends_no_session` and the next, in tests/io/test_tls_following.py.

**Cost.** One handshake in memory for each process and renewal.
