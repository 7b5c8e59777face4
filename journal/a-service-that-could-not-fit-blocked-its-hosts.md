# A service that could no longer fit blocked its hosts

**Found by** a review of the fixes, run by a model. No release had it.

**How it showed.** One of a service's two hosts was dead for good. New sessions could not use the other, which was idle, for as long as the supervisor lived.

**Cause.** A fix let a recovery wait in line although the hosts that answer are too small, since a silent one may return. The limit of 30 s applied only between attempts, and each attempt waited anew.

**Fix.** That wait needs the same 30 s to be running.

**Cost.** After a longer cut, a new session can take the service's surviving slots.

**Test.** `test_a_service_that_can_no_longer_fit_lets_others_have_its_idle_host`.
