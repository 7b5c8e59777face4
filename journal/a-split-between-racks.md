# A split between racks was not routed around

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** With the link between two racks cut, 9 starts in 70 s all mixed them.

**Cause.** Each failed start blamed one host, and every second one blamed the store's, so the search kept changing sides.

**Fix.** A relay acknowledges nothing until it has reached the store, so the controller knew who had joined all along. If some hosts joined and others did not, all of the latter are blamed, and the store stays.
Each start then replaces the whole far side. If a host that was already blamed is on the far side again, the store's side has too little room, and is blamed more.
That happens only once. At first it happened every time, which left a host that could reach nobody the least blamed for ever.

**A race.** Where the network says at once that there is no route, the start ended before a late host had tried, in 3 of 21 disturbed runs. It now waits up to 3 s for all to say.

**Cost.** Those 3 s. Fresh hosts are still chosen blindly, so with two equal racks each start halves the hosts that are wrong.

**Tests.** `test_a_service_finds_room_on_one_side_of_a_split` and `test_starts_change_sides_once_the_stores_side_of_a_split_has_no_more_hosts`.
