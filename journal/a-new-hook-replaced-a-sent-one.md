# A worker's new hook replaced a sent one

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A module with a forward hook was sent to a worker, which added another. The first stopped running: 1, where one process gives 2.

**Cause.** Torch keys hooks by a counter that starts at 0 in each process. Plain pickle has the same flaw.

**Fix.** Each worker starts that counter at a number drawn from its generation and rank. The first version gave all ranks one number, so that equal models would pickle alike. An independent check of it, run by a model, then lost a hook between two ranks.

**Still open.** Unpickling a `RemovableHandle` moves the counter to just behind it, and so into its maker's range. Drawing a number for each hook would close that, but `torch.compile` traces that constructor, so it was not tried.

**Cost.** Models with hooks pickle differently on each rank.

**Test.** conformance/test_sent_hooks.py.
