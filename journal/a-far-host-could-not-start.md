# A host 300 ms away failed every start

- **Found by** an independent check of fleets, run by a model.
- **How it showed.** Every start ended with `HostLost`, "no heartbeat for 5 s", for a healthy host.
- **Cause.** Every host's 5 s began when the store started, but five or six connections are made in turn before a second host can report.
- **Fix.** A host's clock starts when the controller has launched it. The launch has its own limit.
- **That left two connections** within 5 s: the controller's for output and for heartbeats, and a relay's for verdicts and for reports. With a round trip of 650 ms, 3 of 3 starts
  failed. Now the heartbeats' connection is made first, and a relay reports between its two. All 3 starts then passed. At 820 ms, placement does not take the host, and says why.
- **Tests.** `test_a_host_owes_no_heartbeat_before_it_has_been_launched` and `test_a_start_outlasts_connections_*` in tests/health/test_slow_links.py.
