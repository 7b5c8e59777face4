# An agent's own sharing of cores made its host look slow

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** Three light sessions shared three cores, and one was told that its host gave it 35% of the time. This probably caused the 122 moves of the run on 900 hosts, which has not been repeated.

**Cause.** Workers' waits for each other were judged against all of the host's cores, and not the share to which the agent held them.

**Fix.** They are judged against the cores that the workers may use.

**Cost.** A system call for each worker at each sample.

**Test.** `test_workers_that_wait_for_each_other_within_their_share_of_the_cores_are_not_starved`.
