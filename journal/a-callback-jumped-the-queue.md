# A collective in a future's callback was summed with another

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Every rank started sums a and b, and then chained c to the future of a. They got b = c = 110, for 20 and 200,
with no error.

**Cause.** Where a was unfinished, the queue's thread ran the callback, and its collective, ahead of b. Where a was done, torch
ran it at once, and it queued behind b. Tags count the order of running, so they matched.

**Fix.** Adding a callback to an unfinished future notes the last collective that has been started. If the queue's thread
completes the future before that one has run, the callback waits for it. Those that wait for the same one run in the order in
which they were added.

**Not kept.** The first version tracked only the backend's futures and those derived from them. It missed a future that a callback
completes by hand, and it did not run a finished future's callback at once, as torch does. A placeholder task in the queue is
unsafe when another thread uses that group.

**Test.** `test_a_callbacks_collective_has_one_place_on_every_rank` in conformance/test_backend_order.py.
