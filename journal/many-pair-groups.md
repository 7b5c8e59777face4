# A worker in 17 groups on one host deadlocked

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** Rank 0 summed with each of 17 others in turn. In the second round the session ended with `WorkerStuck`.
- **Cause.** A pair of slots was marked with `tag | 1`, and a group's consecutive tags may differ only in that bit. A partner that waited in the next
  collective seemed to be reading the last one, so no pair was ever free.
- **Fix.** The mark shifts the tag before it sets the bit.
- **Test.** `test_one_worker_can_sum_in_more_pairs_than_it_has_slots` in tests/collectives/test_counterparts.py.
