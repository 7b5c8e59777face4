# Two rules at once: what a mixed load found

Each rule had passed its own tests. This load mixed them on several streams: bad requests, errors on some ranks, pipelines in `step()` with `recover()`, swaps inside `exclusive`,
changes to a script's class and `supervisor.update`. It gave no wrong answer, but it ended healthy generations in two ways. Both first showed beside a pause, and neither needs one.

## A request that waited for an update became part of it

An update marked every caller's commands as its own, and a command is marked before it waits for an `exclusive` block. So a bad request that arrived during an update, and
failed on one rank after it, gave `CollectiveMismatch`. On a session that `current()` has returned, the update's `exclusive` block is already one change and covers only its own
callers. The wider mark is now left out there. Marking a command after its wait was not tried, since it would add work to the path that issues commands.

## A change to a class split another thread's step

A change's barrier could fall between two stages. The first stage's large `send` then waited for the second, which waited for the changed command, whose sum waited for the sender.
That gave `WorkerStuck` after 7 s, in a program that 0.6.0 runs. The split was allowed because a plain call on an event loop cannot wait for another task's step.

A change now waits for the half-issued steps of other threads on other streams. It waits for 2 s at most, because such a step may be waiting for the caller, and nothing would report that.

| 50 s, 8 workers, values of 1 to 4 MB, no faults | Generations that ended | Recorded calls |
|---|---|---|
| Before | 5 of 5 | 2,670 |
| After | 0 of 1 | 16,872 |

Stages in no `step()` can still be split, since nothing says that another is to come. So can a step by a change from inside another step, since each could wait for the other.
