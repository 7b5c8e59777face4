# `close` raised for healthy workers on a crowded machine

**Found by.** The test suite, run by a model on a crowded machine.

**How it showed.** At a load of over 120 on 32 cores, workers were killed after 7 s of exiting. `close` had just begun to raise
for that, so correct programs failed.

**Cause.** The exit was slow, and not stuck. After `torch.compile` it took 3.7 s of a core, and 10 s by the clock at a load of
about 70. It was timed by the clock.

**Fix.** After a close, the relay adds the time that a worker's main thread has waited for a core, up to 20 times the grace, and
tells the controller. An exit that sleeps or blocks is killed as before. The price: on a crowded machine, `close` can take longer
than its `timeout_s`.

That left a quiet machine with little to spare, so a `close` with no `timeout_s` also adds up to 30 s in which the main thread computes.
`test_a_default_close_waits_for_an_exit_that_computes` shows that.

**Not kept.** The first guess was a thread at idle priority that held the exit up. There is none.

**Test.** `test_a_wait_for_a_core_does_not_use_up_closes_time` in tests/host/test_exit_time.py.
