# A pipeline's values shifted by one after a failure

- **Found by** reading the code, and reproduced by an independent check of collectives, run by a model.
- **How it showed.** A first stage raised for one request, before its `send`. With the default tag, every later request got the next one's answer.
  A stage that raises before its `recv` shifts them the other way.
- **Cause.** Values pair with receives only by their order, and nothing told the other end that a command had failed.
- **Fix.** Each value carries its command's number, and the sender's failures since its last value. The controller tells workers, in the order of
  commands, when the program has had an error. From these, `recv` ends the generation where the value may be another step's (_collectives/pairing.py).
- **A first version** let 256 later failures at both ends push the one that mattered out of a stream's memory, which a model saw by reading. With a full
  memory, failures at both ends no longer cancel. Later, a check by a model pointed out that errors which the program gets could push one out too. The latest that went unread is now kept apart.
- **A second version** delivered unless the order of commands looked wrong. An independent check of failure detection, run by a model, shifted values in
  six ways: a lagging pipeline's first step, a loop that issues `recv` first, a failure between two values, one tag for all, `dist.send`, and a `recv` left
  waiting. It also ended a pipeline over an error in a command that never sends.
- **The third** turns the burden round: after a failure, a value is refused unless something speaks for it. That alone would refuse many correct programs, so
  it has two new kinds of evidence. _collectives/reach.py shows that a failed command could not have reached a `send` or `recv`. And each link counts the
  values that its commands move, and notes whether one end has ever run ahead. Torch's messages are judged too, and those of a command's threads.
- **Four holes in that,** from an independent check of the change, run by a model: the search could not see a `send` inside an autograd graph or behind a weak reference, so gradients
  shifted; a pool's job that sent after its command had returned was not judged; two commands that failed over one input counted as one step; and a step's tag
  passed although several commands received it.
- **Tests.** tests/collectives/test_shifts.py plays pipelines that must be refused, and others that must go on. See also test_reach.py there, and
  conformance/test_backend_shifts.py. One new test first passed for the wrong reason: its last `recv` had no value, so the session stalled before any answer
  was read. It now checks the error's text.

## What was rejected

| Idea | Why not |
|---|---|
| Raise in the `recv`, and keep the value for the next | If the value was a retry, the next `recv` takes it, and the shift goes the other way in silence. |
| Raise in the `recv`, and drop the value | The program has then had an error, so the next value passes, and is still shifted. |
| Refuse after any failure, or unless both calls were issued after the program got the error | It ends programs that send again, or send a marker, to a `recv` that is waiting. A consumer that loops in one command has no tag to give. |
| Take a fetch of the failed command as a sign that the program knows | A future is fetched long before anybody reads it. |
| Count a failure only if its function has been seen to send | A first call that fails has not been seen. |
| Search only the code after the line that raised | In `if ok: send(x)`, `else: raise`, the skipped call comes before it. |
| Judge every thread's values by the running command | A listener's `recv` is older than any error, so even a program that had the error was refused. |

## What is left, and why no fix is possible

Each of these has a correct twin that issues the same commands, makes the same calls and fails at the same place. A runtime can only refuse both or pass both.

| Shifts | Its correct twin | Now |
|---|---|---|
| The program gets the error, leaves a `recv` or a value behind, and goes on to the next step. | It tries the step again. | Both pass. After a `recv` was left waiting, the next is refused. |
| The first command of a new pattern fails, such as a larger batch at the old size. | A usual batch fails after its last `send`. | Both pass. |
| The first batch on a link fails between two values. | The first step fails after its only `recv`. | Both are refused. |
| A loop that issues `recv` first skips a step whose `recv` failed. | It tries that `recv` again. | Both are refused. |

Two later bugs in these rules have files of their own: [a `send` that the search could not see](a-send-that-no-search-saw.md), and [a link's first value](a-links-first-value-was-refused.md).
