# A pipeline's values shifted by one after a failure

- **Found by** reading the code, and reproduced by an independent check of collectives, run by a model.
- **How it showed.** A first stage raised for one request, before its `send`. With the default tag, every later request got the next one's answer.
  A stage that raises before its `recv` shifts them the other way.
- **Cause.** Values pair with receives only by their order, and nothing told the other end that a command had failed.
- **Fix.** Each value carries its command's number, and the sender's failures since its last value. The controller tells workers, in the order of
  commands, when the program has had an error. From these, `recv` ends the generation where the value may be another step's (_collectives/pairing.py).
- **A first version** let 256 later failures at both ends push the one that mattered out of a stream's memory, which a model saw by reading. With a full
  memory, failures at both ends no longer cancel.
- **Tests.** tests/collectives/test_shifts.py plays pipelines that must be refused, and others that must go on.

## What was rejected

| Idea | Why not |
|---|---|
| Raise in the `recv`, and keep the value for the next | If the value was a retry, the next `recv` takes it, and the shift goes the other way in silence. |
| Refuse after any failure | It ends programs that handle an error and send again. |
| Take a fetch of the failed command as a sign that the program knows | A future is fetched long before anybody reads it. |

## What is left

A program that gets the sender's error, leaves the `recv` waiting and sends the next step's value issues the very same commands as one that tries again.
So that one `recv` is answered. If it is issued after its `send` as a rule, the next is refused. Values of other threads have no command to be judged by.
