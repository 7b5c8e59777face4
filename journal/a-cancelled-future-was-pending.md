# A cancelled future was still pending for `wait`

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** `cancel()` returned `True`, and `concurrent.futures.wait(..., 0)` called the future pending, 20 times of 20. A test that required otherwise had been given a wait.

**Cause.** The state is set on the callbacks' thread, so that Ctrl-C cannot leave waiters untold.

**Fix.** `cancel()` waits for that thread, for up to 1 s, which only a signal handler that has interrupted the runtime should reach. A cancelled await does not wait.

**Cost.** A hand-over between threads for each `cancel()` that succeeds.

**Test.** `test_a_future_is_done_for_everybody_once_it_has_been_cancelled`.
