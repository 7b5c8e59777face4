# A pipeline shifted when the failed command's `send` could not be seen

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** A stage found its link in a `ContextVar`, or had just taken it out of a dict. It raised before its `send`, and later steps got the next step's answer.
- **Cause.** _collectives/reach.py took finding nothing for a proof. But it looks after the command has run, and only where the collector can. Temporaries, whatever a
  `finally` removes, and state inside the interpreter or a library are all out of its sight.
- **Fix.** Finding nothing is a proof only if all that the search met is inert: code, tuples, numbers, arrays and a few modules. Any other such failure is recorded, and the link
  must speak for it: the ends take turns in their usual order, and the function that failed is not the one that now moves the value. Neither depends on how a `send` is reached.
- **A first version** also trusted the order where one command receives the values of two. A check of the change, run by a model, shifted those. The commands must pair one to one.
- **Cost.** In an untagged pipeline in which one stage runs ahead or moves batches, an unread error of an unrelated command that has state ends the generation. So does one of the function that moves the values.
- **Tests.** tests/collectives/test_hidden_sends.py.

## What was rejected

| Idea | Why not |
|---|---|
| Delete the search | Any unread error, even of `int("x")`, would end an untagged pipeline. |
| Delete it, and trust the order of turns alone | A stage that fails in the first step that runs ahead would shift, however plainly it sends. |
| Look into a `ContextVar`, and work out what the operand stack held | That misses a link that a `finally` removes, and the next kind of hidden state. |

## What is left

A link's first value has no order to be compared with. If a hidden first `send` fails, and another function makes the next, the commands are those of a program with an unrelated error.

## A third way

Another such check hid a `send` behind `getattr(oarlock, name)`. Code that names `getattr`, `vars` or their like now counts as able to send. The test is in tests/collectives/test_reach.py.
