# An `aio` call fell out of its `exclusive` block

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** Tasks began one `aio.send` for each rank inside the block, and were awaited after it. The one that needed a push was issued after the block, behind a later call, which joined two versions. 0.7.0 has the bug too.

**Cause.** A block's calls have their own backlog, so that they do not queue behind calls that it keeps out. Its end took no notice of that backlog.

**Fix.** An `async with` block ends only once those calls have returned, and raises if one fails meanwhile. A plain `with` cannot wait on a loop, so it counts as broken off. Updates already refused such a task.

Waiting until the backlog was empty was weighed first, but a task that never stops calling would have kept the block open. So calls that begin during the wait also take a place in the backlog outside, and are not waited for.

**Still open.** An independent check of this fix, run by a model, showed other work that a block never awaits: a thread's call, a task that waits for its step's turn, and one whose call has raised.
No fix can cover the kind. At the block's end, a task that has yet to call looks like a background one, which may never call, so waiting would hang. Refusing its call would leave the half that was made.
`test_a_block_serves_no_mixture_if_a_task_that_it_never_awaited_is_late` is an expected failure.

**Cost.** The block lasts as long as its calls take to be issued.

**Tests.** tests/commands/test_calls_at_a_blocks_end.py.
