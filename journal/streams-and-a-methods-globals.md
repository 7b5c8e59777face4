# Streams and a method's globals

## The problem

A script's class is one class on each worker, so its methods have one dict of globals there. Each command that names the class stores
fresh copies in that dict. With two streams, one command replaced them under another. Three small programs showed it:

- `activation is relu`, inside a method that slept, became false once another stream had named the class. Nothing had changed on the controller.
- A helper function and a class that refer to each other raised `NameError` within 8,000 commands on four streams. Pickle stores such a
  function in the globals before it has filled it, and another stream called it then.
- After a change of a constant on another stream, a subset's command left the other ranks with the wrong value, because each stream
  remembered for itself what all workers had.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Stamp each capture, and never store an older one | A delayed command would lose its own copies, so identity would break more often. |
| Run a command that changes a global as `exclusive` | It needs a digest of the globals for each command, holds up other streams, and does not mend identity. |
| A copy of each method for each stream, behind a trampoline | It changes the method's code and signature, which libraries inspect. |
| Globals that are always a `dict` subclass | The interpreter then stops specializing reads of globals, so programs with one stream would pay. |
| **A plain dict, whose class changes when a second stream binds it** | Chosen. |

A context variable holds the running command's values, and the subclass's `__getitem__` looks there first. The dict itself gets them
only once the command is unpickled. Python refuses to assign a plain dict's `__class__`, so a few lines of C do that. It allows the same
between two subclasses, so we timed starting with an empty one: a loop that reads a global and a builtin took 194 ns a turn, against 30. The C stays.

## What remains

- Once two streams have named a class, reading a global in its methods is a call of a Python function: about 0.3 µs, against under 0.01 (one run, on a busy machine).
- Streams share a global that code assigns, as threads do. The interpreter stores it straight into the dict, so nothing can tell whose it is.
- A command that names no class reads what the latest command stored, on whichever stream. `exclusive` orders such a change.

## Cells and defaults

The first version left these shared, so `activation is relu` could still be false in a class defined inside a function, or in any decorated
method. No dict stands between a function and its cells, so only another function can have other cells.

| Option | Why not |
|---|---|
| Refuse such a class on a second stream | It would refuse every method under `@torch.no_grad()`. |
| Let such commands take turns | Ranks could take them in different orders, and deadlock in a collective. |
| A copy for each command | A lambda that `__init__` made would never see a later change. |
| **A copy for each stream, which the method forwards to** | Chosen. Only a method with cells or mutable defaults forwards, and only once a second stream has bound it. |

The method stays the same object, wherever a property or a decorator holds it, and only its `__code__` changes. `inspect` still sees its
signature, and whether it is a coroutine.

The generated programs now run on three streams, and half of them are the body of a function. The first run found a wrong answer that
needed no streams: two local classes each got their own copy of a variable, so one missed the other's `nonlocal`. Cells now have uids.

Seed 97 found another: once a script deleted a global that had hidden a builtin, workers kept it if the class had changed meanwhile.

## A stream that opens late

CI once failed with `NameError: name 'Layer' is not defined`, in the test of the second program above. `session.stream()` returns before
workers have opened the stream. `bind` counted the streams once, found one, and stored a function that pickle had not filled in the plain dict.
The new stream then opened, and called it. 96 plain runs passed. A delay of 0.3 s in opening the stream gave CI's traceback.

Only the last option was built. Its cost, a lock and a small dict for each command that binds such a value, was not measured.

| Option | Why not |
|---|---|
| Always use the `dict` subclass | One stream would pay about 0.3 µs for each read of a global. |
| Use it only during unpickling | With one stream, a global that `__setstate__` assigns would change its meaning. |
| `stream()` waits for the workers | The test would pass, but a stream could still open in the middle of a slow command's unpickling. |
| A new stream waits until the first has unpickled | One stream would hold up another. |
| Hold back only functions that are not filled | It misses a finished function that refers to an unfinished one. |
| **Remember what the only stream overwrote, and put it back if another opens** | Chosen. The command then ends as if both had been open. |

We had also guessed wrongly that only functions can be incomplete. Pickle stores any container before it fills it. With
`TABLE = {"class": Layer, "slow": ..., "word": "new"}` as an argument, a method of `Layer` on another stream read `TABLE.get("word")` as `None`,
with no error. Now every value but a class, a number, a string, bytes or `None` counts as incomplete. So, in a session with several streams, more
namespaces pay the slower read.

## One transaction for globals, cells and defaults

The same fault remained in cells. With `Layer` and the table local to a function, the other stream still read `None`, because a stream wrote the
cells that a command with only a ref reads. Tests of its neighbours found it in defaults and in a lambda that `__init__` had made. They also
found that a command that failed to unpickle left its half-filled dict behind, even with one stream. 19 of the 20 cases in
`tests/codec/test_transactions.py` failed.

Now every variable goes through `transactions.py`. With several streams, a command writes to a draft that only it reads, and commits it once it
is unpickled. The only stream writes in place and keeps an undo log, which a failure replays and a new stream turns into a draft. This replaces both
mechanisms of the last section. A value skips all that if nobody could tell: it is the same object, an equal constant, or a constant's first value.

Only the last option was built.

| Option | Why not |
|---|---|
| Write the variables after unpickling | `__setstate__` and `__hash__` would read old values. |
| Pickle classes first | Two classes can hold one container, and a failure would still leave new values. |
| A draft with one stream too | Every method with a cell would forward, and every read of a global would be a call. |
| Write the stream's own cells, and send other streams to a snapshot | A lambda that `__init__` made holds those cells itself. |
| When a stream opens, put the old values back in the same cells | A `__setstate__` that is running holds those cells, and would see them change back. |
| **Draft cells, and give functions other cells where needed** | Chosen. |

`PyFunction_SetClosure` moves a closure that was made during unpickling from the draft to the real cell. When a stream opens late, it moves
every other function to a new cell with the old value. Both search the heap, and only in those cases.

### Cost

Microseconds to encode and decode one command, with both versions in one process, taking turns. Each figure is the median CPU time of 300
batches of 100, on Python 3.11 and a very busy machine. With the old version in both places, the second came out 2 to 12% slower. So no change
with one stream could be told from that bias.

| Form | Before | After | Change | Change with a second stream open |
|---|---|---|---|---|
| Closure | 6.57 + 4.77 | 6.85 + 5.09 | +5.4% | +8.9% |
| Dataclass argument | 9.76 + 4.15 | 10.13 + 4.43 | +4.7% | +6.1% |
| Method with a small integer global | 11.36 + 9.73 | 11.86 + 9.56 | +1.6% | +10.6% |
| Method with a float global | 11.27 + 9.79 | 11.82 + 10.27 | +4.9% | +10.1% |
| Method with a dict global | 11.47 + 13.82 | 12.08 + 11.76 | -5.7% | +10.5% |
| Local class with two cells | 13.90 + 14.43 | 14.28 + 13.96 | -0.3% | +47.2% |

### What remains

- With several streams, a method whose cell or default is not a constant forwards even if only one stream uses its class. `torch.compile` cannot trace
  through that.
- A closure from an earlier command holds the real cell. If unpickling calls it while there are several streams, it reads the old value.
- A generator or a thread that is in the middle of a method keeps its cell. If a stream opens while a command that writes that cell is being unpickled,
  it stays with that command's value, which may not be filled yet.
- Deleting a global, and importing a module into one, take effect at once. Neither can be half done.
- A class's data attribute is set only when whole. But a method that replaces another is callable before its cells and defaults have arrived, so another stream can get
  `NameError` or `TypeError`. Changing a class that other streams use needs `exclusive`.

Later fixes replaced parts of this design: [variables under a running command](variables-changed-under-a-running-command.md), [closures](closures-kept-one-streams-cells.md),
[a stream that opens late](a-new-stream-read-a-half-filled-cell.md) and [replaced methods](a-replaced-method-was-half-built.md).
