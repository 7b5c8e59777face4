# A swap inside a step deadlocked two streams

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A random mix of a depth, 2 MiB sends, bad requests, clients that leave and swaps inside steps ended in `WorkerStuck`, in 4 runs of 11.
That program was lost. One that was written anew failed likewise once it had two streams, with swaps between a step's stages.

**Causes.** Such a swap puts a barrier between stages, of which the first may wait for the last. Whatever passes that barrier then waits for the step's rest, so the rest must not need it. It did in three ways.

| Cause | Fix |
|---|---|
| The swap split another stream's step, whose blocked `send` only a revocation frees. A fetch put the barrier ahead of that revocation. | A worker that waits for another stream applies a revocation at once if no call comes before it. |
| Commands that waited in a line from before the block passed its barrier, even between their own stages. | They pass only the barrier of their own epoch. |
| The step's rest waited for another line's earlier commands, which waited for room that a command behind the barrier held. | Those need no room while an admitted step is behind them, as in the step's own line. |

**The first fix fell short.** An independent check of it, run by a model, showed that the refused call's own definition, or a `put`, hid the revocation. Only calls do now.

**What stays open.** That check found the first of these, and wider runs of the random program the others.

| How it shows | Why it is left |
|---|---|
| Another thread's plain call comes ahead of the revocation. | Passing it would refuse its messages on some ranks, ahead of their place in the order. |
| The block has no call, so it refuses no step, and yet sets a barrier. | Refusing there would fail steps that see one version. |
| Streams take turns until a class's change has run everywhere, and each turn is a barrier, even in the middle of a step. With a depth the line's thread does not first wait for the change, so a random load met this in 2 runs of 4. | The turns keep ranks alike if the change fails. Waiting for the change hangs if it is behind a stage whose partner is the waiter. No fix was tried. |

`test_no_block_in_a_step_deadlocks_another_streams_half_issued_step` and `test_a_step_may_begin_before_a_change_to_a_class_has_run_on_all_ranks` are their expected failures.

**Rejected.** Revoking at the split would refuse later messages even where the split step had already made all its calls. A fetch that ignored the barrier could read half a swap.

**Tests.** `tests/commands/test_swaps_in_steps.py` has one for each cause, and one that guards the second fix.

**Cost.** A block in the middle of an admitted step admits other streams' earlier commands past their depth, after which they cannot be withdrawn.
