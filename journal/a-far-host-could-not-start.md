# A host 300 ms away failed every start

- **Found by** an independent check of fleets, run by a model.
- **How it showed.** Every start ended with `HostLost`, "no heartbeat for 5 s", for a healthy host.
- **Cause.** Every host's 5 s began when the store started, but five or six connections are made in turn before a second host can report.
- **Fix.** A host's clock starts when the controller has launched it. The launch has its own limit.
- **Left.** The controller's first heartbeat still needs two connections within 5 s of the store's start, and so does a launched host's first report.
- **Test.** `test_a_host_owes_no_heartbeat_before_it_has_been_launched` in tests/health/test_slow_links.py.
