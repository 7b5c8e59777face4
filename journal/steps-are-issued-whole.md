# A step is issued whole

**Problem.** `step()` was a lock that the program held across its own code, so a step could be half issued for any length of time.
Every other feature had to allow for that. `exclusive` waited for open steps, and held new ones back for 2 s and then twice as long. A bare call waited 5 s, a save 2 s, a trace 2 s.
A broken block revoked messages, and workers read ahead at a barrier to find that revocation. Lines gave an open step 16 times the room. Four rows of the known issues were deadlocks or overruns between those waits.
Steps also took turns, by polling, so one task's `await` inside its block held up every other request.

**Decision.** The block holds its encoded calls and fetches. As it ends, one native call numbers all of them under `Exclusive.lock`, or they join their line as one unit. An exception issues none.
Nothing waits for an open step any more. A step waits in two places, both as a plain call does: for an `exclusive` block, and for room.

**Cost.** Medians of three alternating runs on two local workers, before and after, on a busy machine:

| | Before | After |
|---|---|---|
| A step of one call, and its `get` | 24 to 42 us | 15 to 21 |
| A step of two sends | 25 to 35 | 11 to 17 |
| A step of eight calls, each on the last one's result | 330 to 520 | 480 to 610 |
| A step with an argument of 4 MB | 1,130 to 1,790 | 1,140 to 2,240 |

A chained call needs an alias, which is one more command, and the general encoder. An argument is copied once more, and the workers start only when the block has ended.

## Options

| Option | Outcome |
|---|---|
| Send every step through a line and its thread, as a model's trial did | 0.78 ms for a round trip, against 0.16 before. It also gives every session with a step two threads, and fixes its classes ([why not](shared-state-is-fixed.md)). |
| Reserve numbers as the block begins | That is the half-issued step again. |
| Post one by one under a lock, and finish after Ctrl-C | Each call would need to be repeatable, and a signal handler could still come between two. |
| **Number all in one native call, and use a line only if the stream has one and it is not clear** | Chosen. |
| Let a step exceed the window, and issue it as room comes | It could not be cancelled or interrupted whole. So a step must fit, and past 6 MiB it pushes its arguments. |

## What the trial lacked

- **Order.** It issued a fetch of an earlier value at once, ahead of the step's calls, so `send(change, x); x.fetch()` would have given the old value. Such a fetch is now held in its place, and a `get` is refused.
  For the same reason, a task's inner block joins the outer one.
- **Waits that nothing shows.** `concurrent.futures.wait`, `asyncio.wrap_future` or a pool's thread would have hung for ever. A held fetch now fails once its block has been idle for 5 s. Ticks are counted, so a pause does not count, nor does a push or a full window.
- **Aliases for good.** Each later use of a step's result would have skipped the native encoder. A ref now gets an alias only if its own step names it, and becomes a plain `Ref` as it is numbered.
- **Inputs.** A step whose last call needs a waiting result was admitted by its first, and then ran without the last if that result was withdrawn. Its first entry now waits for all of the step's inputs.
- **Variables and the directory.** With one stream they may still change, and a change is issued at once, so ahead of an open step. The step is checked against them as it is numbered, and refused whole.
- **Ctrl-C.** A Python `__exit__` can be interrupted before its first line. `end_step` is native, and always lets go. A sweep interrupts a step at each place, with no line, a clear one and a full one.
- **One `recover()`.** Callers shared one because they took turns as steps. They now take a lock for up to 0.1 s.

## Why random steps still get stuck

A random test of pipelines lost a fifth of its sessions to `WorkerStuck`, on 0.8.0 too, and two of four with whole steps. Both had a stage that returns without its `send`, and then a step with a sum.
The receiver waits for a value and the sender for the sum, so it is the program's own deadlock. With no skipped sends, and all else the same, none of 20 sessions ended.
Now that a step has a known end, such a `recv` could be refused once its sender has passed that. The sender would have to hear that somebody waits, and today only a failure tells it. That is not built.

A bare stage that raises before `recover()` leaves the same wait, but through no fault of the program. No message can tell its orphaned `recv` from a new request's that is issued first.
So the first tagged `recv` from that rank is refused after half of the stall limit, unless the rank has had a call since. Refusing at once would have refused every such new request.

## Wrong guesses

- That few programs wait inside a step. No example does, but about 45 tests did, mostly to choose what a worker has done when its next stage comes. Those now use a helper that sends one step's commands slowly.
- That steps needed no flow control of their own. One test issued them in an open loop, and had been held to about a thousand a second only by their turns.
  Without those, tasks filled a line with 16,384 commands, and each `get` waited 8 s. Easing that test was the wrong fix, as a model's review pointed out. A task now pauses before its step, in proportion to a moving line's length.
  A pause at the block's end would have put its fetch behind later steps, and a hard limit would block those that only want to queue or to cancel.
