# Old workers started commands after `restart()` had returned

- **Found by** an independent check of the store and the ending, run by a model.
- **How it showed.** The controller's link to a host became slow, 1 s one way, and was then cut. 36 old commands began after `restart()` had returned.
- **Cause.** The controller waits until 5.25 s after it *sent* its last heartbeat. The monitor dated that heartbeat late by the link's delay, and granted leases from its own date.
- **Fix.** No heartbeat is sent before the echo of the last one, and the monitor knows on its own clock when that echo left. Leases stop at the fence
  of that moment. On a fast link this changes nothing. With round trips of seconds, workers pause between leases sooner.
- **Test.** `test_no_command_starts_after_the_fence_when_a_slow_link_is_cut` in tests/health/test_slow_links.py runs the real monitor on a simulated clock.
