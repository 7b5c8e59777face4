# A worker's new hook replaced a sent one

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A module with a forward hook was sent to a worker, which added another. The first stopped running: 1, where one process gives 2.

**Cause.** Torch keys hooks by a counter that starts at 0 in each process. Plain pickle has the same flaw.

**Fix.** A generation's workers start that counter at a number drawn from the generation's id. All ranks take the same, so that equal models stay equal. Between two ranks, hooks therefore behave as under torchrun.

**Cost.** None.

**Test.** conformance/test_sent_hooks.py.
