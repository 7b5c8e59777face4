# A class's shared object arrives as one, or is refused

**Problem.** A class's data is copied once, and a variable for each call, so a write through one name can miss the other. 0.8.0 [refused the commonest cases](a-shared-object-arrived-as-two.md), and its known issues listed six more.
Each came from a guess that permitted: that an object of numbers is a constant, that a hashed one is frozen, that a namesake is a redefinition, that two arrays with two ids are two.

**Rule.** Whenever a call gives workers a copy of a mutable object, no class in use may keep another copy of it.

| Case | Now |
|---|---|
| An object of numbers and text | A variable gets the class's own, also if the call does not name the class. The worker refuses the call if that differs from the controller's. A second class takes it as the worker has made it. |
| Its own `__hash__` | Only the standard library's classes, and frozen ones of dataclasses, attrs and pydantic, count as frozen. |
| An earlier class's methods have it; it was added or sent again later | As an attribute's new version is first named, it is compared with the variables that the call does not bring, and with the class's older attributes. |
| A view | Arrays and tensors are compared by their memory. Each class keeps its arrays' bounds, so most calls need no walk. |
| A factory's classes | A function's class never counts as a redefinition. |

**The trial** that this builds on had the first and third rows. It looked each pickled instance up in a table, which every call would have paid for, and gave arguments the class's object too.
It checked earlier methods only at a class's first use, and compared views by their `base`, which tensors and disjoint slices defeat.

**Options.**

| Option | Verdict |
|---|---|
| Refuse every second name, and delete aliases.py and constants.py | The one rule that would shorten the code. But `labels = LABELS` and `mode is Mode.TRAIN` are ordinary, and 0.8.0 promises them. |
| Make every object one | [Tried twice](a-global-that-is-a-classs-attribute.md), and withdrawn. |
| Give a variable the simple object that a worker has changed, as with a dict | A program that relies on a fresh copy for each call would get other answers in silence. |

So the hope of less code failed again.

**What failed.** A function that defines a class and runs twice was refused or not, depending on whether the collector had found the first class. A refusal now collects first.
That helps only if the class's methods have closures: the stream's table keeps any other, and its second run is refused.
The first version also kept no start for a repeated call that reads a shared simple object, which took its `send` from 4 µs to 66 to 82.

**Cost.** The sender's CPU time for one `send`, in µs, in three alternating runs on a busy machine:

| The call | Before | Now |
|---|---|---|
| A method of a class with no data | 30, 39, 35 | 30, 34, 29 |
| A method of a class with a list | 59, 47, 50 | 49, 46, 45 |
| A class with a simple object | 23, 19, 20 | 31, 30, 29 |
| A function that reads that object as a global | 4.1, 4.2, 4.2 | 4.6, 6.0, 5.1 |
| A function with a global list and an array argument, once a class with an array is in use | 28, 29, 30 | 60, 64, 45 |

**What is no such case.** A call that does not name a class leaves it as it was. If the controller has since put a global into that class, the call's copy is the only one on the workers, and ends with the call, as any global's does.

## Left open: a class that was defined again, or dropped

Its objects on the workers keep it, with its copy. These were worked through, and none was built:

| Option | Why not |
|---|---|
| Refuse the new definition | A notebook could not run a cell with `labels = LABELS` twice. |
| Refuse only while the old class has objects | `model = session.call(Model)` runs while the old model still lives. |
| Refuse a call whose refs lead to old objects | One call can write through an old object, and another read through the new class. |
| Have the new class adopt the old one's copy | Workers must then remember every object in every class, which is the withdrawn rule. Running the cell again would also stop resetting the data. |
| Make the old class's attribute raise | It closes redefinitions, at the price of old objects that only read. But a dropped class has no successor to do it, and would fail whenever the collector ran. |

The two programs differ, since one writes, so this is no impossibility. [A later rule](a-class-that-is-defined-again.md) combines the last two options, and replaces the refusals for a factory's classes and for most globals of earlier methods.

**Tests.** tests/codec/test_aliases.py, and the last in conformance/test_class_state.py.
