# Renewing a certificate ended sessions

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Between the manual's command that writes `tls.key` and the one that writes `tls.crt`, a push that needed a new connection ended its generation, and blamed a link.

**Cause.** Every new connection loaded the files as they were, and a key that does not match its certificate cannot be loaded.

**Fix.** A process remembers the last pair that matched, and uses it while the files do not. Remembering it in the tunnel alone is not enough, since tunnels come and go, so the owner passes its own on.
Keeping the whole last context was rejected: it would go on trusting an authority that had been taken out of `ca.crt`.

**Tests.** The first two in tests/io/test_tls_renewal.py.
