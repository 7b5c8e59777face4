# A repeated call keeps the start of its pickle

## The problem

A command that named a script's class took the controller about 31 µs, against 13 in 0.5.0. At 20,000 commands a second there are 50 µs for each, so steps beside them were late
([what-the-rules-of-0.7-cost.md](what-the-rules-of-0.7-cost.md)). The fixes in [the-floor-of-a-small-command.md](the-floor-of-a-small-command.md) took off only 3.

The profile had no peak. About twenty Python functions find the method's class, check it, capture its variables, pickle them, and compare them with the last call's.
The comparison, which we had meant to make native, was under a tenth. But nearly all of this work gives the same bytes as the call before.

## The design

After 16 calls of one function, the encoder keeps the *start* of their pickle: the function, the classes among its arguments, and all that those capture. A later call checks natively that
nothing in it has changed, and 130 lines of C append the arguments. Workers get an ordinary pickle, with fresh copies of the variables as before.

A stale value would be a wrong answer, so:

| Danger | What prevents it |
|---|---|
| Something that the check cannot see | `facts.py` lists the kinds of value that it can check. Anything else means a whole pickle. |
| A change inside a dict, list or object | Each use compares all of the contents, by identity. Equality would take 1 for `True`. |
| Another thread sets a value and restores it, just as the start is pickled | One reading makes both a private copy and what is expected. The copy is what is pickled. |
| An argument is also a global, or occurs twice | Text is shared through pickle's memo. Anything else means a whole pickle. |
| The start names a class that this call does not, and so resets its variables | The arguments must name every class that they did before. |
| The start keeps a ref alive | Containers are known by address, and not held. |
| Another call or stream has changed what the workers have | The marks are checked as for any command. |

Our first plan was to pickle the live values and check them afterwards, which the third row rules out. The first version also watched a module's class with an ordinary guard. That holds every
attribute, so a ref that the class had dropped would have stayed alive. It now watches only the pickling hooks.

We did not build a second pickler with a seeded memo for the arguments, though that needs no C. The memo would have to hold the program's containers.

## What it gains

The controller's CPU time for a command, in µs, on 2 workers. Each figure is the median of 15 bursts of 2,000, with the versions taking turns on a busy 32-core EPYC virtual machine.

| Form | 0.5.0 | Without starts | With them |
|---|---|---|---|
| A closure | 9.3 | 13.1 | 8.5 |
| A function with a dict global | 10.1 | 15.6 | 9.5 |
| With a dataclass | 11.9 | 19.2 | 9.4 |
| With an enum | 11.8 | 26.5 | 8.9 |
| A method that uses `super()` | 12.5 | 28.1 | 13.6 |
| A method with a dataclass | 14.7 | 29.7 | 15.0 |
| The same, in a module | 14.1 | 18.8 | 12.6 |
| A method that can have no start | 14.0 | 29.0 | 33.8 |

The last column also pays for timing each command, which came in between. Encoding a method's call now takes 1.9 µs at best, and making a start 130 to 370. If the variables keep changing, tries
become rarer, down to one in 1,024 calls.

**The last row is still slow.** It covers calls for only some ranks, arrays as arguments, local classes, classes with mutable data or with methods that have closures, as decorated ones do, and variables that are
arrays, sets or refs.

On the worker, `list[tuple[Any, ...]]()` built a generic alias for each pickled command. A plain list took a dataclass's command from 9.3 to 7.4 µs there, together with the start's other layout.

## How it was checked

`tests/codec/test_repeats.py` makes each change after a start is in use. We removed eight safeguards in turn, and tests failed for seven. The eighth, the identity of `Variables.plan`, overlaps the marks.
We also ran the codec's 389 other tests, and 25 with PyTorch's classes, on a build that tried to make a start at every call and sent that in place of the whole pickle. It did so 2,336 times,
always with the same marks, and no outcome changed.
