# How `recover()` knows that it is between steps

If one thread has issued a step's `send`, and another recovers before the `recv` is issued, that `recv` takes the next step's value. `step()` blocks mark the steps. The question was what to
make of commands outside any block, since the controller cannot see which ones move messages.

| Option, weighed on paper | Fault |
|---|---|
| Refuse if another thread has issued anything outside a block | Set-up on the main thread, or a health check, would bar recovery for good. |
| Count only commands for some ranks | The same, and stages can also be commands for all ranks. |
| Trust threads and tasks that have ended | `asyncio.gather` and `to_thread` issue one step's stages from several. |
| **Ask the workers** | Chosen |

A half-issued step does harm only if one of its commands has failed, or has left a value or a receive behind. Otherwise the links are empty, and the rest of it runs as it would have. So the
controller lists others' commands outside blocks, the workers drain their links, and they refuse if any listed command is of that kind. Where a list overflows it widens to a range, which can only refuse more.
Workers meet in the store: a collective would be refused after an unseen error, and would call a worker stuck that is only in a long command.

Noting each command's issuer has a price. Issuing `send(abs, 1)` took 3.81, 4.22 and 4.25 µs in 0.6.0, and 4.47, 4.93 and 5.58 µs now, in alternating runs on a loaded machine. Moving it into
the native numbering step was not tried.

## Steps

- **Blocks take turns.** Otherwise two threads could issue their stages in different orders, and swap answers with no failure at all. The turn is taken on entry, since a plain `call` on an event loop could not wait for it.
- **A block that an exception ends after its first command is a failure.** This was missed at first, and found while writing the test of a task that is cancelled between two stages: no command fails, and the value is left for the next request.
- **Leaving is one native call,** so Ctrl-C cannot leave a block open. `SimpleQueue.put` takes `__exit__`'s three arguments, and keeps only the exception's type.
- **A session's `recover()` first covered every stream.** It would then wait for ever behind a lasting command, and discard a sound stream's values. It covers only its own, and those with a known failure.
- **A supervisor** ends a session once three commands have failed by refusal alone, and about 6 s pass with no `recover()` under way. A step of one command never counts, since its error is the real one.

## What an independent check, run by a model, found

**One bad request could bar recovery for good.** Its task failed in a plain command before its block, and ended, and only that task could lift the doubt.

| Option | Fault |
|---|---|
| Trust callers that have ended | A guess that permits, as above. |
| Revoke again before each later command outside a block | Every request's tokenizing would refuse the steps behind it. |
| **Revoke again when such a command sends or receives** | Chosen. The controller sets a bit on commands in blocks, and on those whose context has called `recover()`. A step of one command needs no bit. |

A live caller still makes `recover()` refuse, since it can lift the doubt.

**A swap inside `exclusive` could land between a step's stages:** 115 of 5,969 answers mixed two versions, and none of 8,178 now. The block waits for half-issued steps, and new steps wait for it, or it would starve.
The runtime's own blocks do not wait, since a plain call on an event loop could not. So a change to a script's class can still come between stages.

**A supervisor replaced an idle session after one bad request** whose client had left, since four stages make three refusals. They are now counted by rank.

**Ctrl-C could hide a broken step,** at one place in a sweep of `step` and `recover`, and the next step then got its value. The block's outcome is now kept, and not consumed.

**Each refused request made a recovery of its own.** Calls with no command between them now share one. These are the answers from clients that began requests for 3 s, 2% of them bad, in alternating runs on a loaded machine:

| | Apart | Shared |
|---|---|---|
| 64 threads | 668, 836 | 1,581, 1,217 |
| 300 tasks | 336, 344 | 573, 547 |

A bad request still costs every step that is queued behind it: among 300 tasks the slowest answer took 3 to 4 s. A step of one command avoids that.
