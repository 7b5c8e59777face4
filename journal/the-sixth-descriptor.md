# A template had six descriptors, and then five

**How it showed.** Once in CI, `test_100_sessions_leave_descriptors_threads_and_memory_level[hosts]` counted 6 descriptors in a process after 12 sessions, and 5 after 100.

**Finding it.** We listed every process's descriptors in a tight loop for 2.5 s after pairs of sessions had closed, 12 times, on 0.6.0. Only templates rest at 5. The only descriptor
that ever came and went was theirs, and it was `/proc`: in 11 of the 12 rounds, between 1.33 and 1.50 s after the close.

**Cause.** A template is the last guard of its generations. 1.5 s after a relay has gone it lists `/proc`, and kills whatever still has that generation's mark. The test slept for 1 s and took one
sample, so it could meet the search for a session that had closed half a second before the last. Its final check had the same race, since it waited for a matching sample and then asserted on another.

**Fix.** The search is right, and must stay for the case that the agent has been killed. So the measurement changed: both counts are now the lowest of the samples over 5 s, and must still be equal.
A leak is in every sample. A lower first count can only make the test stricter.

**Rejected.** A longer sleep, which a starved template outlasts. Allowing the last count to be lower, which would let one passing descriptor hide one leak.

**Checked.** An independent check, run by a model, planted five leaks: a descriptor for each session in a template, the same in an agent, a single one at a template's thirtieth launch, a controller's thread for each session,
and 1 MiB for each launch in an agent. The test failed on each, and passed with none.
