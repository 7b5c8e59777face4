# A lapsed lease that was not counted

**Found by** one run of the suite, beside fault runs and other tests. In `test_metrics_count_a_lease_that_lapses` the generation ended for silence and the slots were freed, but no lapse was counted.

**Wrong guesses.** The dropped session does not begin to close, since it has no finalizer. Nor was the controller woken early: a SIGCONT after 5.3 to 7 s left its slots leased, in four runs of four.

**What gives it.** A SIGKILL of the paused controller at those instants gave just the figures of the failure, in four runs of four. A controller that stayed paused was counted in all four.
Those figures are right for a death, which hangs up. So something probably killed that process, at a time when other jobs on the machine were being stopped. That is not proved, since the test kept no exit status.

**Change.** None to the source. The test now also asserts that its controller is alive, so that such a failure shows the signal.
