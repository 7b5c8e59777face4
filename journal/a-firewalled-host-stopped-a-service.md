# One firewalled host stopped a service for good

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** Rank 0's host admitted only its agent's port. Every start failed with `ControllerLost`, and the supervisor chose the same host for ever.

**Cause.** The store gives up on the controller before the controller gives up on the store, and that error names no host.

**Fix.** A failed start that names no host suspects the store's. The error is still `ControllerLost`.

**Cost.** A controller that really was paused during a start moves its store to another host.

**Test.** `test_a_service_leaves_a_host_whose_firewall_hides_its_store`.
