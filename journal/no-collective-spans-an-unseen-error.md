# No collective spans an error that the program has not seen

**Problem.** A swap raised on one of two ranks, its ref was kept unread, and the next sum succeeded over both versions. So did a separate swap for each rank, of which one
could not be loaded. The barrier of bug-a-swap-applied-on-some-workers.md covered only loads, hid a hang, and made a cycle with a waiting `recv`.

**Rule.** Members that differ over an unseen error refuse the collective. Loads and explicit blocks end the generation instead.

## Carrying the verdict

| Option | Outcome |
|---|---|
| Halt a worker at any unread error | Rejected: one abandoned bad request stops a service. |
| Mix a digest into the tag | Rejected: a wrong tag stops members at different steps, so the session cannot live. |
| A digest in every round | Rejected: a frame's header has 22 spare bits, so a collision would permit a mixture. Nor can one digest excuse a rank that never got the command. |
| One bit, for "my failures have changed since this group compared them" | Built. It travels beside the overflow flag, in `news()` and `hear()` of native/plan.h, and no plan changed. If it is set, all run an allgather and the same pure function. |

A new transport need only pass `news()` on. The price is that the verdict follows the data, so `out` is already written.

Five alternating runs of the commits before and after, with 4 local workers, on 32 cores at a load average of 30 to 38, in µs:

| | Before | After |
|---|---|---|
| `allreduce` of 16 floats | 3.16, 3.16, 3.20, 3.87, 2.91 | 3.52, 3.01, 3.54, 3.03, 3.29 |
| `send(abs, 1)` | 4.67, 4.49, 4.63, 4.74, 4.78 | 3.31, 4.37, 4.87, 4.49, 4.85 |
| A command that fails on all, and a sum | 507, 434, 504, 506, 489 | 595, 679, 497, 663, 714 |

## Commands for some ranks

A failed request for one replica and a failed part of a swap look the same. Counting every rank that did not get the command would end a service whose rank 0 alone parses
requests. Counting none leaves the separate swaps open. "Since the last collective" and "the same function" are guesses that permit: a barrier between two swaps defeats the
first, and two lambdas the second. So such a rank counts if it has ever succeeded, on that stream, in a call that the failed rank did not get. Replicas that drop their
errors and then sum on the same stream pay for that.

## Who can still fetch an error

Only the controller knows: a worker sees a ref freed while a future, or a later result on another rank, can still raise its error. So the failed rank reports each refusal,
also one that user code catches, and the controller ends the generation if nothing holds the error.

The news that an error was seen cannot share the queue of freed keys. One thread takes keys from that queue before it numbers their command, so another's retry could overtake
them. It stays in a set until it has been issued, and goes to every stream, since a command that needed the failed result may not have failed yet.

## Loads and blocks, without a barrier

A digest cannot span streams: when a command fails on all, a sum on another stream may find that one rank has yet to reach it. So these failures are listed, beside each worker's
last finished commands, and count only against a rank that has finished that command. The controller sees all outcomes, so it ends the generation even if no collective follows,
and holds later results back while it is in doubt. Holding them from the start of every block was rejected, since each rank's results would wait for the slowest though nothing had failed.
Holding a worker's messages was rejected as the old barrier in another place.

A first version took any error on every rank of a block for the same failure. But a rank can swap, and then fail only because its `recv` from the failed rank is refused. The types must now match.

A pushed value that fails to load has changed nothing, so `sync()` before the swap still saves the session.

With several streams, each message carries those counters. A small one took 8.2 to 10.5 µs without them, 12.1 to 14.1 with them marshalled, and 10.9 to 13.2 with them
joined as raw words, which is kept. With one stream it carries nothing: 7.2 to 11.6 µs before, and 9.0 to 11.3 after.

## An independent check, run by a model

It tried some 800 random combinations of swap, block, step, stream, layout and timing, 300 seeds of chained refs, 20 of torch's forms, and services with 16 tasks, also under TLS and
pauses. No swap inside a block gave a mixture, no members disagreed, and 21,606 bad requests with 60,505 departed clients did not stop a pipeline of two pairs. These were mended:

| Find | Cause | Mended by |
|---|---|---|
| After a block or a load failed on one host, `sync` and queued fetches hung, and nothing ended. | A miss was compared only with the acknowledgement in hand, and the other host's had come before it. | Comparing it with every rank's |
| A supervised session refused every sum for all of a 25 s trial. | A kept `TimeoutError` held the failed ref. In a cycle, one did so for about 5 s, until the collector ran. | The supervisor ends it at a refusal 5 s after that error's first. Without one it lives, since a notebook can still get the error. |
| After 1,500 partial errors, `sync` until it returned left a sum to end the generation. | The summary of old errors cleared only its first. | A `sync` that returns clears everything up to its command. |
| After 10,200 bad requests that had failed alike, one `sync` had the generation ended. | That first one was cleared only on the rank that could still name it. | The summary clears nothing. Keeping its keys instead would make this worse. |
| One dropped error slowed a pipeline's step for good, from 81-151 µs to 147-260. | Each command for other ranks had the group compare again. | Only the rank whose `company` shrinks asks for that: 59-76 µs before the error, and 54-63 after, at a lower load. |

Three are left as known issues:

- **Messages within one command span a plain swap's failure.** To the runtime that is a bad request in the last stage, which must stop nothing. That proved wrong: see a-bad-step-or-half-a-swap.md.
- **A stage's or replica's dropped error ends a later collective of all.** In a supervised pipeline, 5 of 10 good updates that held a barrier failed so. Its commands are those of a
  failed part of a swap, and an ending is better than a mixture.
- **A refused group skips a wider collective.** The others are in the middle of its plan, and nothing can call one off.

Long queues of failures cost quadratic time. 1,000 unloadable commands between a group's sums took 9.7 s, and between a pipeline's steps 15.7 s, against 0.7 and 1.3 s in 0.6.0, because the
news that they are settled waits in the same queue. 10,500 refused sums in one queue took over a minute.
