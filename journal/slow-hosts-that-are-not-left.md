# Slow hosts that are not left

**Found by** a review of what the journal had left open, run by a model.

**How it showed.** A supervisor stays on a host in the cases that [the judge cannot see](leaving-a-slow-host.md#what-it-cannot-see).

**Cause.** A verdict needs a symptom in the machine, and steps that have slowed. A wait for a disk gives the same figures as more work on one rank. A host that is starved from the start gives those of one whose steps are as fast as ever.

**Left open.** Tests require that both of those healthy cases move nothing, so any change to the judge would trade a miss for false moves. It needs a new measure, such as the kernel's pressure figures, which was not tried.

**Tests.** `test_a_host_that_slows_steps_without_waiting_for_a_core_is_named` and `test_a_host_that_is_starved_from_the_start_is_named_under_light_work`, expected failures on written traces.
