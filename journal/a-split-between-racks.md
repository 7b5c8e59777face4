# A split between racks is not routed around

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** With the link between two racks cut, 9 starts in 70 s all mixed them.

**Cause.** Each failed start blames one host, and nothing records which hosts did reach the store.

**Open, and not tried.** A failed start would have to tell the controller all who joined.

**Test.** `test_a_service_finds_room_on_one_side_of_a_split`, an expected failure.
