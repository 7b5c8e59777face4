# `status` showed another session

**Found by.** An independent check of the supervisor's fixes, run by a model.

**How it showed.** The agent of a session named `1` was paused. `oarlock status 1` showed the healthy workers of another.

**Cause.** A name that no host knew was tried as part of an id, even while hosts were unreachable.

**Fix.** While any host is unreachable, only 8 characters or more count as part of an id. Refusing all parts would hinder the operator of a large fleet, where some host is always down.

**Cost.** A shorter part is then refused, with the list of those hosts.

**Test.** `test_a_short_name_is_not_taken_for_part_of_an_id_while_a_host_cannot_be_reached`.
