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

## Open after the first version

- A loop that itself names a class with a mutable variable runs alone, so nothing can stop it. The log says so at once, but the error takes `command_timeout_s`. So does a change behind a loop that is under 30 s old.
- If no worker can load a change, a later command tries it again with no barrier. Should that succeed, as after an install, ranks may get it at different points.
- A replaced method's new variables get their first values with the class. If that call then fails, and such a variable changes before the next, the change counts as a first value.
- Code that sets an attribute on a helper function, on a worker, is not seen. The next command replaces that helper with no barrier.

## An independent check, run by a model

All three suspected holes mixed a sum, and there were two more wrong answers. What follows replaces the section on loops, and the first three choices where they differ.

| Find | Seen | Mend |
|---|---|---|
| A function's cached marks kept the names of a dead class's cells. Those are found by id, so a new class shared an old one's closure on the workers. | With one stream, most of 60 objects read another's value. 0.6.0 was right. | Marks are dropped when any of their classes goes. |
| A change that nobody could load was tried again with no barrier. | 103, where 6 or 200 is right | Until the workers have finished a change, streams take turns. If they missed it, its marks become unknown, and a changed class's serial is now among a call's marks. |
| A new method's variable got a value that no mark recorded. | 101, where 2 or 200 is right; 94 of 6,314 sums under random traffic | The class's change marks those as unknown. Then 0 of 3,831 were mixed. |
| A helper that workers had given attributes was replaced. Under `functools.wraps`, its `__dict__` was. | 101, both ways | The attributes stay, as in plain Python. No reading of code could see every `setattr`. |

The first came to light when a draft of the second mend held marks a little longer. Without replaced methods, 10,400 random sums were right before any mend: threads, cancelled tasks, bad
requests and pauses, 4,160 of them between hosts with TLS. So were 81,058 requests to a supervisor during five kills and five updates.

### The caller waits, and not the workers

Eight programs with a loop beside a change ran under 0.6.0, and now hung until their 40 s were up. Seven are now refused after 30 s, and one works. A barrier cannot be withdrawn, so the caller waits first, unnumbered.
Calls that follow a change wait too, since the loop may be the change itself, or ahead of it on its stream. The barriers stay, so no answer depends on this wait.

- **Not for commands on only some ranks.** Two microbatches, issued stage by stage with 8 MB values, would be refused: the first `send` ends only after a `recv` that the waiting caller has yet to issue.
- **A command's age still counts.** It is all that covers such a loop, and it makes a second refusal immediate.
- **The first copy of a mutable variable is no change,** like any first value. So a slow `session.call(Model)` gets no other stream's call refused.
- **A library's own folder is put off.** `import setuptools` appends one to the path. Beside a loop that got every call refused, the one to stop it too. Sending it with no barrier could let an optional import differ between ranks.
- **Reading `Model.__annotations__` was a change,** since Python then stores an empty dict, which altered the order of the attributes.
- **Not built: ending the barrier once a mutable command has been unpickled.** Its loop could then be stopped, but its writes to the dict would reach ranks at different points.

The price is a round trip for each change while another stream is busy, and a refusal behind a command that is only slow.

### One stream's cost

Keeping no marks until a second stream opens would be free. But `session.call(Model.loop, m)` followed by `session.stream().call(Model.stop, m)` would then be refused. So the marks stay exact, and got cheaper:
a version number spares the comparison of tables, callbacks replace the check of weak references, and a function counts only if a class's variable leads to it. Commands that need pickle also look at the directory once, not twice.
These were measured only together. The caller's µs for each `send`, as the best batch of each run, on a loaded machine:

| | 0.6.0 | Before | After |
|---|---|---|---|
| The benchmark's dataclass | 10.3 to 11.3 | 12.8 | 9.9 to 10.0 |
| Its enum | 10.5 to 11.8 | 16.3 | 13.2 to 14.0 |
| Its `super` | 11.7 to 12.4 | 20.2 | 13.6 |
| Its method with a dataclass | 12.2 to 14.3 | 21.9 | 14.4 to 16.8 |
| A helper and a logger | 15.5 to 22 | 27 | 21 |
| A constant that changes every time | 11 | 31 | 33 |
| Two streams in turn, with a dict, from end to end | 20 | 63 to 78 | 145 to 257 |
| The same, with a constant that changes every time | 21 | 133 to 163 | 348 to 664 |

### Left open

docs/known-issues.md has the slow command, the loop on some ranks, and the globals of a function beside an `nn.Module`. A loop that another thread starts just as a change's wait ends is also left to `command_timeout_s`.
A thread could meet a half-filled dict, which was [mended later](a-variable-that-holds-its-own-class.md). 0.6.0 had that with one stream, and prevented it with several. Storing only after unpickling would give `__setstate__` the old values, and having both took the transactions that were deleted.
