# A link that trickles is never failed

**Found by** an independent review of the manual's caveats, run by a model. It is open.

**How it shows.** A link passes 500 bytes a second, and a small sum takes minutes, with no error.

**Cause.** Any bytes are progress.

**Why it was left.** A least rate would end work that finishes rightly today. TCP itself paces a sound link at 20 kB/s or less after losses, and
[a link that took seconds for one TLS record](tls-made-slow-links-look-silent.md) was reported as a false alarm. No member has died or hung, and a `timeout_s` bounds the caller's wait.

**Test.** `test_a_sum_over_a_link_that_only_trickles_ends`, an expected failure in tests/health/test_open_detection.py.
