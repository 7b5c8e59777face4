# A value is taken at its call: never earlier, and never later

Two shortcuts of 0.6.0 took a value at another moment than the program asked for it. Each permitted that on a guess, and each was a listed wrong answer.

## A `get` never uses another's fetch

**Problem.** A `get` that timed out left its fetch for the next one, which took the value unless a command, a block or the clock suggested a change. A worker's thread changes values with no such sign,
and three rounds of conditions ([1](timed-out-gets-piled-up.md), [2](polls-that-never-ended.md), [3](a-resumed-poll-was-stale.md)) had not closed that. The kept fetches also held the results of aborted requests for 5 s each.

| Option | Outcome |
|---|---|
| Forget a fetch at its timeout | That was 0.5.0. Polls filled the queue, and a 200 MB value was sent once for each. |
| Fetch only once the command is known to have finished | Not built. Every `get` with a timeout would pay a second round trip. |
| Have the worker skip abandoned fetches | Not built. It needs a message that overtakes the queue, and polls would still fill that. |
| **Let the abandoned fetch leave the queue, discard it, and ask again** | Chosen. Polls keep at most one fetch of a ref queued, and no value is older than its call. |

Asking again has a cost: a poll that is shorter than a round trip would never succeed, and `get(timeout_s=0)` in a loop is a documented use. So a `get` that follows a timeout, and finds the way clear, gives its own fetch 0.1 s.
We had rejected such an overrun before. It is now the lesser evil, and is bounded. Where 0.1 s is too short, the timeout names `fetch()`. A loop swallows that, so the twentieth wasted fetch in a row raises `RuntimeError`. That count is a guess, but it can only refuse.

At first a cancelled `aio.get` did not make the next one wait. A coroutine's fetch must take its place before the calls that are awaited after it, and waiting would hold those up or let them overtake.
An independent check, run by a model, found what that cost, and two faults of the blocking form. These are single runs on a busy machine, between hosts:

| Poll | 0.6.0 | First version | Now |
|---|---|---|---|
| `wait_for(aio.get(), 0.1)` for 50 MB from a command of 5 s | 5.1 s | 10.7 s | 5.1 s |
| `wait_for(aio.get(), 0.02)` for 100 MB | Got it | No value and no error in 9 s, and then a stream that was busy for 19 s | `RuntimeError`, which names `fetch()` |
| Fetches queued by 4 s of polls, each of 1 ms | 1 | 2,749 | 1 |
| `get(0, timeout_s=1)` after a timeout on busy rank 1 | Got it | `TimeoutError` | Got it |
| Short polls of rank 0, while rank 1 is busy for 3 s | 0.40 s | 3.0 s | 0.35 s |

So a coroutine now waits for the abandoned fetch too, and keeps its place: a later command first issues the waiting fetch. Other fetches do not, or two polls would set each other off.
Commands between the polls can therefore still add one fetch each. At first the `RuntimeError` replaced the twentieth cancellation, since raising it in the next `get` would refuse a patient caller.

A second check, also run by a model, had many requests read one ref. Of 45 that were cancelled, 2 raised `RuntimeError`, and a loop that catches `Exception` outlived its cancellation. So a coroutine now only logs that message.
One client that left also cost the next 1.06 s in place of 0.55, behind a queue of 0.55 s, and let a blocking `send` or a `close` overtake its fetch. A coroutine now waits for the last abandoned fetch but one, which gave 0.55 s again.
A poll then queues two fetches in place of one.

After two cancellations in a row, a blocking call could still overtake the next fetch, since only `aio` calls looked for waiting fetches. Every command now looks, where it is numbered, and so does `close`.
After an `exclusive` block has begun or ended, a command of any stream issues them, and sets the barrier again.

Abandoned fetches are kept by rank. A repeated fetch goes only to the rank that has the value: a host with a busy rank answers only at its pings, 0.25 s apart, so a fetch that began at one ping and had 0.1 s was always late.
The check also found that an abandoned `get` lost the error of a value that cannot be pickled. That goes to `on_error` again.

## An `aio` call captures at once

**Problem.** To keep the event loop free, a call that pickled to over 1 MiB was pickled later on a thread, and saw what other tasks had done meanwhile. So was every `put` and `scatter`, which the manual could only warn of.
A tiny array beside a long list was borrowed as well.

**Choice.** Everything is pickled on the loop, and the pickler that gave up is deleted. Arrays are copied smallest first until they add up to 1 MiB, so a request's small arrays are safe even beside a large one. The rest are borrowed, since copying weights
would double the controller's memory. A `scatter` of an iterator is still read lazily, which is its purpose.

**Cost.** A call that turns out to need a wait is pickled twice, once in the attempt to issue it and once to capture it. Capturing first would instead add a copy to every call that need not wait.

The same check changed the lists, arrays and tensors of 400 random calls, `put`s and `scatter`s just after they began, and no worker saw a change. Only the rule of `load_checkpoint` was still read late, and is now copied.
