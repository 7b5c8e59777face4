# TLS made slow links look silent

**Found by** an independent check of collectives, run by a model.

**How it showed.** A sum whose link delivered 200 bytes ten times a second ended with `LinkFailed`, but only under TLS. A test then showed the same of the link for commands and replies, of pushes, and of the store. Messages were right.

**Cause.** Progress was counted in decrypted bytes, and a record of 16 KiB gives none until it is whole.

**Fix.** A reader that is woken and gets nothing has had part of a record, and counts that. Relays and stores also tell the sender. A collective asks the kernel when bytes last came, after a slice in which nothing moved.
Correcting only its link's time was not enough: the monitor then blamed the same wait for making no progress.

**Tests.** The two on one record, in tests/io/test_tls_slow_peers.py.

**Cost.** A field in a relay's acknowledgement, and a system call for each slice that a collective waits in vain.

**Beside it.** An independent check of TLS, run by a model, suspected that `MaxProtocol = TLSv1.2` in `OPENSSL_CONF` would give a misleading error. It did, since only the least version was set. Both are now, and the same file tests that.
