# Threads left ranks with two versions of a class's variables

`test_every_sum_is_of_one_version_whatever_other_callers_change` failed in a run of the whole suite: one rank had other values of two globals
than its peers, and a sum mixed them. Only its cases with three threads have been seen to fail. They change a script's variables while the others send its class.

| Commit | Cases, with two seeds each | Runs that failed, 10 to 32 at once |
|---|---|---|
| 76b3c689, before the speed work | With streams | 1 of 70 |
| Just before whole steps; with them | With streams | 3 of 70; 3 of 70 |
| 3bbf4bf6 | With streams; with one | 13 of 128; 11 of 112 |
| Issuing the definition again | Both together | 2 of 96 |

My first guess was that the native paths skipped a new stream's barrier. But it is older than they are, and needs no second stream.

## Four causes

A call for some ranks stores its classes' variables there. A definition ahead of it gives them to all ranks. Each cause has a test in tests/codec/test_one_version.py that fails every time without its fix.

| Cause | Fix |
|---|---|
| The call and its definition each read a mutable variable, and a thread changed it between the two. | The call's pickle continues the definition's, with the same memo and the same copies of arrays. Keyword defaults count as constants, so they are copied as they are captured. |
| Another thread's command came between the two. It need not name the class: a method that alters a dict on the workers is enough. | One native call numbers both, as it does a step's commands. |
| A step's definition was issued at its first call, and the step only as its block ended. | The step holds that definition too. Its later calls can change nothing. |
| Marks are cleared when anything that their call pinned dies. If two threads sent one helper to a new stream, a later pass pinned the other's copy. The call then had no marks, and its change passed beside a second stream. | The marks carry their pins. |

With a switch interval of 10 µs on two cores, the random test failed for 2 of 30 seeds before, and for 1 of 30 with the first three fixes. I found the fourth by reading after that. With all four, none of 72 failed.

## What failed, or was not built

| Option | Why not |
|---|---|
| Issue the definition again if the marks have changed since | It was the first fix, and is deleted. All mutable variables have one mark, so it saw only constants, and it missed steps. |
| Issue it again if any command came between | A busy thread could starve the call. Not built. |
| A call for some ranks stores nothing | A function's global would no longer be the same object as its class's. Not built. |
| A step only holds its definition, and does not issue it at once | Built. A class that a later stage sends to an earlier one arrived before its variables, and 8 tests failed. |

The guess that newer values went under older marks was half right. A constant is captured once, and only keyword defaults could do that.

## Costs

The controller's thread time for a `send` to a session of 2 workers, in µs. Each of three alternating runs gives its best of 5 batches, on two shared cores.

| The call | Before | After |
|---|---|---|
| No class | 2.9, 2.4, 3.7 | 3.4, 3.2, 2.3 |
| For all, a class with a constant | 18, 14, 22 | 15, 17, 14 |
| For all, with a dict | 21, 17, 26 | 21, 17, 23 |
| For one, with a constant | 45, 45, 67 | 53, 42, 64 |
| For one, with a dict | 49, 50, 80 | 86, 94, 64 |
| A step whose first call is for one, with a constant | 129, 145, 119 | 170, 169, 147 |

A call with no class runs no new code. One for some ranks with a mutable variable pickles its arguments once more.

## A failed input did the same, with no threads

A call for all ranks stored nothing where one of its refs had failed. A new constant went ahead of it for that reason, but a mutable variable did not. So after that call's error, ranks had two versions.
I found this by reading, and a script of ten lines showed it.

Now a call with refs and a mutable variable stores its variables first, and keeps them if an argument fails. If the variables themselves hold refs, a definition goes ahead, as for a new constant.
A definition for every such call would have been simpler, but would have cost each of them what the last row costs.

| A call for all with a ref, and a class with a dict | Before, µs | After |
|---|---|---|
| Repeated | 8.5, 14, 9.4 | 13, 11, 8.9 |
| Pickled whole | 18, 27, 18 | 41, 40, 29 |
| The dict holds a ref | 29, 27, 28 | 107, 107, 145 |

A call with no refs keeps its order. By reading, we feared that an argument which only some ranks can unpickle would split its variables too. A trial showed that it ends the generation with `CollectiveMismatch`, so nothing is served from them.
