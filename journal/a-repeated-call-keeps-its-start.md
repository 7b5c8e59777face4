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

## An independent check

A model that had not written this code looked for stale values, and found none. Its seeded driver warmed calls, and then changed globals, cells, defaults, classes and aliases at random. Of 245,472 calls, 85,748 used a start.
It fetched an answer before and after each round of changes, and all matched both a local call and b664555. In 61,315 more calls, workers' objects saw the same variables as with b664555.
Neither memory blocks nor reference counts grew over thousands of calls in each of 17 forms.

It did find that **large batches had become slower**. A call with 40 objects or 4,000 tokens does not fit the native writer, so it counted as whole, and each try added another start that it could not use.
In the end every call was written four times in vain. Now a start is kept only if it can complete the call that made it, and the writer refuses a long list at once.

The changelog's figures had not been measured side by side, so here they are. This is the calling thread's CPU time for a `send`, in µs, on 2 workers: the median and range of five turns each on a busy machine.

| Form | 0.6.0 | Now | Ratio | Before that fix |
|---|---|---|---|---|
| A module's function | 4.6 (3.8-7.5) | 4.4 (3.2-5.0) | 0.96 | 0.89 |
| A script's function | 5.5 (4.1-5.8) | 4.5 (3.4-5.2) | 0.82 | 0.87 |
| A closure | 17.3 (12.8-22.6) | 8.2 (5.6-8.5) | 0.47 | 0.48 |
| With a dataclass | 21.6 (19.9-22.4) | 9.5 (5.7-10.2) | 0.44 | 0.46 |
| With an enum | 19.9 (14.3-21.8) | 7.8 (5.3-9.3) | 0.39 | 0.42 |
| A method | 20.6 (13.9-20.8) | 12.6 (8.6-13.2) | 0.61 | 0.59 |
| A method, for one rank | 80 (57-86) | 101 (73-107) | 1.27 | 1.36 |
| A method with an array | 41 (27-47) | 57 (39-61) | 1.37 | 1.30 |
| A decorated method | 25 (23-26) | 29 (25-38) | 1.16 | 1.15 |
| A method of a class with mutable data | 25 (24-28) | 34 (32-42) | 1.38 | 1.26 |
| A global that changes for each call | 15.8 (14.6-18.3) | 17.4 (14.4-19.7) | 1.10 | 1.02 |
| 40 dataclasses | 84 (59-97) | 96 (75-105) | 1.14 | **1.68** |
| 4,000 tokens | 102 (64-117) | 112 (86-113) | 1.10 | **2.57** |
| A large global, and one dict passed twice | 57 (37-73) | 57 (49-66) | 1.01 | **1.80** |
