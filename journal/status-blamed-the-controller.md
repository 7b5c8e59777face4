# `status` blamed the controller for a cut host

**Found by.** An independent check of the store and the operator's tools, run by a model.

**How it showed.** The store's host was cut off, with its clock 2 s behind. The program got `StoreLost`, but `status` said `ControllerLost`.

**Cause.** `status` took the earliest ending by each host's own clock.

**Fix.** `ControllerLost` is shown only if no host knows another cause. Clocks still choose between two other causes.

**Cost.** None.

**Test.** `test_a_cut_hosts_guess_is_not_the_cause_though_its_clock_is_behind`.
