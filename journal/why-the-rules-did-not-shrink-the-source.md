# Why the rules did not shrink the source

Six rules replaced 0.6.0's guesses, and were expected to take about 2,700 lines out of `src/`. They added 212. A search for what they had left behind then found 72.

## What each added and deleted

These are sums of `git log --numstat` over each rule's commits and its first repairs, up to 65471ea.

| Rule | Saving expected | Files deleted, in lines | All added | All deleted | Net |
|---|---|---|---|---|---|
| [Communication belongs to a command](communication-belongs-to-a-command.md) | 300 | 36 | 262 | 204 | +58 |
| [A failure revokes messages](a-failure-revokes-messages.md) | 509 | 509 | 1,583 | 878 | +705 |
| [No collective spans an unseen error](no-collective-spans-an-unseen-error.md) | No figure | 55 | 911 | 187 | +724 |
| [Shared state changes between commands](shared-state-changes-between-commands.md) | 600 | 620 | 937 | 1,187 | -250 |
| [Only tested class hooks travel](only-tested-class-hooks-travel.md) | 430 | 445 | 330 | 587 | -257 |
| [Only tested libraries are shared](only-tested-libraries-are-shared.md) | 850 | 1,042 | 534 | 1,302 | -768 |
| All six | 2,689 | 2,707 | 4,557 | 4,345 | +212 |

The fixes to signals, captures, fetches, shared containers and lost output added 381 more. New features added 1,790: `update` and replicas 739, checks of quantized checkpoints 660, and `py_modules` 391.

## Why the estimate was wrong

It was right about the files that would go, to within 18 lines in all. It priced their replacement by a trial of 169 lines, which showed that each rule stops a wrong answer. Most of the real code keeps
ordinary programs from being stopped too.

- Refusing messages is a flag. Allowing them again takes markers, notices to waiting peers, `step` blocks and a record of who issued what.
- Halting at any unread error is short, but then one bad request stops a service. Going on takes a ledger, an exchange, and word of which errors the program has seen.
- A barrier for each change is short. Knowing that nothing has changed takes 289 lines.
- The rule for threads says who may communicate, and not who hides a hang, so the monitor's reasoning stayed.

The two rules that saved most are the two that withdraw something from users.

## The search

| Method | Found |
|---|---|
| `vulture`, on the source and the tests | One function. It goes by names, so any namesake hides a dead member. |
| Resolving each use of a member, a name or a default to its definition, with mypy's types | Also a method, a property and a message's field |
| A counter in each branch, over 1,824 tests of the codec, commands and collectives | 298 of 2,904 branches did not run, but the run was cut short and had no PyTorch. I saw no further dead code in them. |
| A search for repeated lines | Nothing in the rules' code |
| Reading | The repeated logic below |

| Taken out | Lines |
|---|---|
| Those four, two functions that only called another, and a search of the heap for files that a preload had opened before the fork | 33 |
| A second kind of block, with its own context variable, that told which commands are inside `exclusive` | 24 |
| A third walk over a module's packages, and a second way to hook `multiprocessing.pool` | 8 |
| Separate paths for a coroutine's definitions, and for a `get` with a timeout | 7 |

Splitting `encoder.py`, which had reached 499 lines and did two jobs, put 16 back. In four alternating runs at a load near 50, the caller's CPU time for a small `send` was 3.0 to 4.3 µs before, and 3.3 to 4.2 after. For a `get` it was 16 to 21, and 16 to 23.

## What looked spare, and was not

- **A new method's first values** (`Definitions._first_values`). I expected barriers to replace them. But a class and its variables come in two commands, and another stream can run between those.
  A thread can also still compute after its command has ended. Without them, 3 of 100 tests of classes failed.
- **Sharing a class's globals for `torch.compile`** (`may_be_traced` in `sharing.py`). A [later fix](compiling-a-decorated-forward.md) cures the error that it was written for, and without it 22 of 24 tests of
  compiling and class state pass. But a function would be compiled anew in each command, and the manual promises the sharing. It now has a price, though. A function that reads a global dict, and is
  passed a script's `nn.Module`, runs alone even if no method reads that dict. Two such commands of 1 s took 2.0 s on two streams, and 1.0 s without the sharing.

The rest I judged by reading.

- **The records of failures.** Each ends at a different event: a permit with its command, a revocation at `recover`, a ledger's entry when the program sees the error, and a miss when all
  workers have missed alike. One table would still need all four ways.
- **The supervisor's limit on imports.** A preload now hangs in a worker, but still inside `Session()`, where the supervisor has no session to end.
- **Containment and reseeding.** Commands start processes too, and the shared libraries make generators.
- **The blocking and asyncio forms** of `sync`, `step`, `exclusive` and `recover` already share their logic, and differ mainly in how they wait.

## What else could go

Each takes something from users, so none was done. The figures are the sizes of the files or functions, without their callers or any replacement. As above, that makes them no promise.

| Code | Lines | Price |
|---|---|---|
| `cached.py` | 152 | Reading a cached property of an object in a class's data would replace the workers' copy, and their changes to it. |
| `aliases.py`, but for finding them | Under 171 | A table that a class and a global share would be refused. |
| `copied_modules.py` | 104 | `register_pickle_by_value` would be refused. `py_modules` does its job. |
| `module_functions.py`, `unnamed.py` | 266 | A module's lambdas and decorated functions with no name of their own would be refused. |
| `thread_waits.py`, `rounds.py`, `multiprocessing_pools.py` | 275 | A thread's messages would never be progress, so a command that waits for one would need `busy`. Or they always would, and could hide a hang. |
| `issuers.py` | 104 | `recover()` would refuse unless every step is inside `step()`. |
| `lasting_store.py`, `late_work.py` | 188 | A `close` could silently break off an `async_save`, or a thread's last work. |
| The sharing for `torch.compile` | About 25 | Keep a compiled function in a `Ref`. In return, more commands overlap. |

Together they come to under 1,300 lines. The only cut that could reach 2,000 is a script's live classes, with their updates and their methods' variables. A notebook would then have to keep its classes in modules, or lose their state with each command.
`copied_modules.py` and the sharing for `torch.compile` would cost users least.
