# A destroyed process group's sums and messages met those of the next

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** A job made a default group for each item. One rank raised before its `all_reduce` and went on to the next item,
and both ranks got the sum of two different items. A message that nobody had received was delivered in the next group. And
`new_group` hung for 30 minutes after a second `init_process_group`, if its members had not all been in the first group of that
name.

**Cause.** Torch gives a destroyed group's name to a later one. That name was the collectives' label and the messages' scope, and
members counted its uses separately for the store's keys.

**Fix.** Each worker counts its default groups, and the groups of the same name and members within one. The label holds both
counts, and is also the scope and the store key. The price: a retry loop that gloo survives with an error in one rank ends with
`CollectiveMismatch`.

**Not kept.** Counting only default groups, as first planned, misses `use_local_synchronization`, whose hashed names come back
within one default group.

**Test.** `test_a_destroyed_groups_sum_never_meets_its_successors` and `test_a_new_group_starts_with_no_messages_and_no_receives`
in conformance/test_backend_order.py, and `test_groups_of_other_ranks_can_follow_a_new_default_group` in conformance/test_run.py.
