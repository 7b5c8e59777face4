# A worker's new hook replaced a sent one

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A module with a forward hook was sent to a worker, which added another. The first stopped running: 1, where one process gives 2.

**Cause.** Torch keys hooks by a counter that starts at 0 in each process. Plain pickle has the same flaw.

**Fix.** Each worker starts that counter at a number drawn from its generation and rank. The first version gave all ranks one number, so that equal models would pickle alike. An independent check of it, run by a model, then lost a hook between two ranks.

Unpickling a `RemovableHandle` still raised the counter to just behind it, and so into its maker's range. So workers' numbers are negative, which no controller follows, and a worker's own counter follows nobody.
Drawing a number for each hook was rejected, since `torch.compile` traces that constructor.

**Cost.** Models with hooks pickle differently on each rank.

**Test.** conformance/test_sent_hooks.py.
