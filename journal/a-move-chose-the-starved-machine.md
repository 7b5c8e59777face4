# A move kept choosing the starved machine

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** The replacement was placed on a second agent of the slow machine, and dropped unused after 20 s, again and again.

**Cause.** Hosts were avoided by name, while a standby was refused by its machine.

**Fix.** The search for a successor takes no offer from the starved machine, which each agent's first answer names.

**A fix that fell short.** At first an agent was avoided once a session on it had proved to be on that machine. Each still cost one unused set-up and 20 s.

**Cost.** None.

**Test.** `test_a_move_sets_nothing_up_on_other_agents_of_a_starved_machine`.
