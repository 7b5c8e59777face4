# A move kept choosing the starved machine

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** The replacement was placed on a second agent of the slow machine, and dropped unused after 20 s, again and again.

**Cause.** Hosts were avoided by name, while a standby was refused by its machine.

**Fix.** An agent that proves to be on the starved machine is avoided too. Placement does not know machines, so each such agent still costs one unused set-up and its 20 s.

**Cost.** None.

**Test.** `test_another_agent_of_a_starved_machine_is_avoided_after_one_try`.
