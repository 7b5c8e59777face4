# A replacement host never got its copy back

**Found by** an independent check of the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** After `drain --to`, the new host's agent was restarted with SIGTERM. The value stayed at one copy beside that empty host, and one crash lost it.

**Cause.** The other holder knew the new host only as a holder, and forgot it when it gave up its copy.

**Fix.** Holders tell each other of the hosts that a drain has allowed.

**Cost.** A new last field in `Share`, which is empty for a value of this release that no `--to` has touched.

**Test.** `test_a_host_that_a_drain_named_gets_its_copies_again_after_a_restart`.
