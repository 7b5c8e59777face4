# A rolling restart lost a wide value

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** 18 half-full hosts were restarted one at a time. All parts piled up on 8 of them, and two were lost while 8 of the value's first hosts were empty.

**Cause.** An agent knew only the 8 spares, and the other holders of its own parts.

**Fix.** The confirmation adds the hosts of all other parts to the spares, by the names in the list, since a host may come back at another address. New copies and the handle inherit them. Holds with equal spares share one list.

**Cost.** A new field in `Confirm`, and one more name in a handle for each first host that was not a spare.

**Test.** `test_a_part_can_move_to_the_first_host_of_any_other_part` in tests/saved/test_stopping.py.
