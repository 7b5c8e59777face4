# A supervisor stayed on hosts that could not work together

**Found by.** An independent check of fleets, run by a model.

**How it showed.** With two hosts cut off from each other, it restarted on them for as long as the cut lasted, beside an idle
spare. With the store's host cut off, it kept that one and blamed each healthy host in turn. It also stayed on a host whose
workers died in `set_up`.

**Cause.** Only a failed start made a suspect, and only of the host that the error named. All suspects were forgotten once one was
used.

**Fix.** Blame adds up, and the least blamed hosts come first. A second broken link in a row blames every host of the session, and
a second failed start blames the store's host. So does a second death in `set_up`, for its host. A successful set-up clears its
hosts, unless a link is in doubt.

A later check found the same with a host that had no room for the weights. A limit met in `set_up` now blames its host at once,
and so does a third ending in a row.

A third found it with a host that lacked the model's file. A command of `set_up` that raises there twice, with no success between, now blames it too:
`test_a_host_on_which_a_command_of_set_up_keeps_raising_is_left`.

**Test.** `tests/fleet/test_supervisor_hosts.py`: `test_hosts_that_cannot_reach_each_other_give_way_to_spare_ones`,
`test_a_host_on_which_set_up_keeps_failing_is_left` and `test_a_host_that_ends_one_generation_after_another_is_left`.

**Other attempts and costs.** Worked through on paper, a plain set of suspects cycles for ever on a fleet with one spare host, and
so does blaming the store's host less than the other end.
