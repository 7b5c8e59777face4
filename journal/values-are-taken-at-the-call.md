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

A cancelled `aio.get` does not make the next one wait. A coroutine's fetch must take its place before the calls that are awaited after it, and waiting would hold those up or let them overtake. Polling that way costs one transfer for each poll.

## An `aio` call captures at once

**Problem.** To keep the event loop free, a call that pickled to over 1 MiB was pickled later on a thread, and saw what other tasks had done meanwhile. So was every `put` and `scatter`, which the manual could only warn of.
A tiny array beside a long list was borrowed as well.

**Choice.** Everything is pickled on the loop, and the pickler that gave up is deleted. Arrays are copied smallest first until they add up to 1 MiB, so a request's small arrays are safe even beside a large one. The rest are borrowed, since copying weights
would double the controller's memory. A `scatter` of an iterator is still read lazily, which is its purpose.

**Cost.** A call that turns out to need a wait is pickled twice, once in the attempt to issue it and once to capture it. Capturing first would instead add a copy to every call that need not wait.
