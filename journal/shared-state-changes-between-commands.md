# What streams share changes only between commands

## The problem

A step was issued on one stream, with rank 1 a second behind. Then `Model.scale` went from 1 to 100, and a command on another stream brought that. The sum was 101. Each rank applied the
change whenever its second stream got there. Methods' variables had 736 lines of drafts, pins, per-stream cells and rewritten bytecode, but those only kept a command's view steady once it had begun.
They did not make ranks agree, and caused two known issues themselves. Each stream's own directory caused a third.

## The rule

A change to a class, a method's variable, the directory or the path goes between two barriers, as inside `exclusive`. Workers store variables in place, as one stream always did.

The controller keeps a *mark* of each thing that the workers have. A command's marks are compared with those, and the command numbered, under one hold of `Exclusive.lock`. If they differ, it is
not numbered, and is issued again inside a block. So it does not matter how long ago a coroutine captured it, or how long its push took. A mark is unknown from just before a change until just after, so Ctrl-C costs at most a barrier.

A value has a mark only if it is known to be a constant. Anything else is a fresh copy, and its whole command runs alone.

## Choices

- **A constant's change goes ahead of its command, in a definition.** With the whole command inside the block, a loop that happened to bring a change would stop all other streams for ever.
  And a command whose argument has failed stores nothing, so its marks cannot be believed. A definition's can.
- **A first value is no change.** Otherwise naming a new model behind a slow load on a side stream would stall the serving stream.
- **Helper functions and frozen dataclasses keep one identity on a worker** while their marks are equal. Storing an equal copy is not harmless: pickle hands a function over before filling it, and another stream can call it then.
  With this switched off, `test_no_stream_meets_a_helper_that_another_is_still_unpickling` fails. Skipping the store instead would make `activation is relu` false.
- **One stream keeps marks too, though it sets no barriers.** The alternative was to treat everything as unknown when a second stream opens. That is free until then, but the first command to name a class
  would need a barrier, and would hang beside a loop that had been started through a ref. Having workers compare values avoids that hang, but still makes other streams wait once for a backlog. Neither was built.
- **An only stream stops sending changes ahead after two calls in a row.** A constant that changed with every call cost 71 to 87 µs with them, and 28 to 41 without.
- **Marks are reused while a call captures the same objects.** A class with a helper cost 38 to 55 µs before that, and 26 to 32 after.
- **No proof that a dict is only read.** Bytecode could show that, and keep the overlap for a `CONFIG` dict. It would also need a search for aliases among each call's arguments, and the rule would no longer fit in a sentence. Not built.

The first list of constants was too short for a real model. `max_pool1d` has no name of its own, and `@torch.no_grad()` keeps a bound method in its wrapper's closure. `conformance/test_overlap.py` has both.

## Cost

The calling thread's CPU time for one `send` of a method, in µs: the best of 30 batches in each of three runs, alternating with 0.6.0. The machine had 32 cores and a load near 40, so the ranges are wide.
The new figures include the other changes since 0.6.0.

| The class's methods use | 0.6.0, one stream | Now | 0.6.0, two streams | Now |
|---|---|---|---|---|
| No class at all | 2.9 to 4.1 | 3.2 to 4.9 | 3.0 to 4.0 | 3.5 to 5.1 |
| No variables | 9.5 to 13 | 9.9 to 15 | 9.8 to 11 | 11 to 13 |
| A module and constants | 10 to 15 | 16 to 25 | 11 to 12 | 16 to 17 |
| A helper and a logger | 14 to 22 | 26 to 37 | 15 to 16 | 33 to 39 |
| A dict | 9.7 to 15 | 15 to 16 | 10 to 15 | 50 to 56 |
| A constant that changes every time | 10 to 15 | 27 to 34 | 14 to 15 | 123 to 126 |

So one stream never waits, but it does pay about 5 to 15 µs for a command that names a class with variables. With two streams 0.6.0 was limited by its workers: from end to end, the rows for constants and for a helper
took 22 to 60 and 27 to 82 µs, and now take 18 to 27 and 34 to 45. The chat server's tests and `oarlock bench serve --streams 3` opened no block at all.

## Loops

A barrier behind a loop can hold back the command that would stop it.

- Workers end the generation once one command has kept a barrier waiting for `command_timeout_s`. Progress does not count. Nor does `busy`, since an idle loop needs that to live at all. A backlog does restart the clock, because it has an end.
- A change is refused at the call if it would be the first to wait for a command that has run for 30 s. That is a guess, but it only refuses, and it saves a service from a late edit.
- Refusing every change while another stream is busy would fail ordinary programs at random. Making the call wait would break a caller that releases the earlier command afterwards.

## Still open

- A loop that itself names a class with a mutable variable runs alone, so nothing can stop it. The log says so at once, but the error takes `command_timeout_s`. So does a change behind a loop that is under 30 s old.
- If no worker can load a change, a later command tries it again with no barrier. Should that succeed, as after an install, ranks may get it at different points.
- A replaced method's new variables get their first values with the class. If that call then fails, and such a variable changes before the next, the change counts as a first value.
- Code that sets an attribute on a helper function, on a worker, is not seen. The next command replaces that helper with no barrier.
