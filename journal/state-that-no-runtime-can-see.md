# State that no runtime can see

**Problem.** After [three rules for bare calls](three-rules-for-bare-calls.md), five ways remain to get 101 from weights of 1 and 100. Can a further rule close them?

**The argument is the same for all.** The runtime sees code, values, the order of calls, and which calls raise. It does not see what a number means. Each program below keeps a number `n` on two workers.
If `n` is a weight, the ranks must agree, and 101 is wrong. If it is a count of the tokens that each rank has served, 101 is right, and to refuse it is to refuse ordinary work. Not a byte differs, so a rule must treat both alike.
The pairs come from a trial by a model. `tests/commands/test_twins.py` has the wrong readings, and `tests/collectives/test_lookalikes.py` has right ones.

| The program | The right reading | What was considered |
|---|---|---|
| 1. A step sets `n` on rank 0, and raises on rank 1. The program gets the error, and sums `n`. With one stream, so it is for a bare call. | A bad request, which rank 0 had already counted | Ending the generation would let any client end a service. Undoing needs a copy of each worker's heap and files at every step. |
| 2. A call raises one type of error on all ranks, from one line of a loop, in a different turn on each. | A mistake in a call, such as a missing file, after each rank has counted what it read | The turn is a local variable among others that rightly differ, such as the rank's own shard. |
| 3. One bare call reads `n`, an `exclusive` block sets it, and a second bare call uses the first's result. | Two requests, of which the second uses the first's cache | Every `Ref` that outlives a swap, such as the model's own, is used in this way. |
| 4. Another stream, or a thread on the worker, sets `n` between a step's stages. | Prefill counts a request while decode runs | Streams exist to overlap, over shared objects. Only page protection could see the write, and it cannot say that the write is harmful. |
| 5. A block sets `n` on rank 0. A thread that lacks its context sets it on rank 1 afterwards. | Another client's call, which the block had kept waiting | A pool's thread existed before the block, and got its job through a queue. Nothing ties it to the block. |

In each case the program can say what it means, with `exclusive`, an update or `step()`, and then the runtime enforces that.

## Gradients

A training step that fails part way leaves the gradients of its earlier microbatches. That is the first pair: `.grad` is `n`. A program may mean to discard the step, or to drop only the bad microbatch and go on accumulating.
The trial cleared gradients after a failure. That also discards those of earlier, good steps of an accumulation. And the last stage may have finished, and stepped its optimizer, before the first one raises, so clearing comes too late there.

## A tag that requests share

Rank 0 gets a call that sends nothing, rank 1 a `recv` with tag 7, and rank 0 a `send` with tag 7. That is one request whose sender first prepares, or two requests of which the first skips its `send`.
The second use of that tag is refused, so only a link's first such value can go astray.

## What PyTorch does

These ran on two ranks under `torchrun`, with gloo and torch 2.13.0. None raised an error of torch's own.

| Program | Result |
|---|---|
| 1, with the error caught | 101 |
| 2, with the errors caught | 101 |
| 3, with a barrier in place of the block | 101 |
| 4, with a thread | 101 |
| A skipped `send`, with one tag | The next request's value |
| An embedding whose second microbatch raises, with no process group | The first's gradient stays. |

`torchrun` has no block of changes, so the fifth has no counterpart there.
