# A class that is defined again takes the earlier one's copy

**Problem.** After `class A: t = T` had run twice, workers had two copies of `T`, and old objects wrote to one that the new class never saw. [Five options](one-object-or-a-refusal.md) had been reasoned about, and none built.

That rule also refused ordinary work. A check ran 81 small programs that only read what they share, or change parsed options: a cell run twice, a function called twice, a helper class sent first, each with a list, a dict, an array and two kinds of options.
0.8.0 ran 65 of them, and the rule refused 23 of those.

**Rule.** As a class arrives, each worker joins its shared objects to the copies that it has in another definition of that class, or in a global of earlier methods. If the two differ, or cannot be joined, the earlier name raises `TypeError` from then on.

This combines two options that each failed alone. Adopting the old copy always would make the new class's values depend on whether a worker still had the old class. Making the old attribute raise always would stop old objects that only read.
With both, the new class starts with the controller's values, as before, and only a program that uses the earlier name can be refused.

| | 0.8.0 | The earlier rule | Now |
|---|---|---|---|
| Of the 65 programs, refused | 0 | 23 | 5 |
| A write through an old object shows in the new class | no | no | yes, or the old object's use of the attribute is refused |

A write that a worker made before the class was defined again is not carried over. The class statement resets the attribute, as an assignment does.

**The five that are still refused.** Two use an old object whose class has a global array, or options with a list, inside a dict of its own: workers remember only containers there.
In three, the controller or a worker changes parsed options that a class holds, and a call then reads the global without naming the class. 0.8.0 gave that call a fresh copy, so `args.n` and `Net.cfg.n` differed in silence.
Sending the class's change unasked would overwrite what a worker had stored in the class, which [went wrong before](a-shared-object-arrived-as-two.md). That was not built again.

**What failed.**

- The first version joined only an attribute that was the shared object itself, so it refused old objects in four of the five programs with `cfg = {"in": T}`.
- It also took whatever the old attribute held. By reasoning, a worker's own `A.t = np.zeros(1)` would have passed for the global that it equalled. Workers now go by the objects that they remember, arrays weakly, and a test has that case.
- A dataclass's `__init__` keeps its default, where nothing can be replaced. Such a class keeps its own copy, and the earlier one gives way.

**Cost.** A call that sends no class does nothing new. The sender's CPU time for one `send`, in µs, in three alternating runs on a busy machine:

| The call | Before | Now |
|---|---|---|
| A method of a class with no data | 26, 36, 36 | 35, 37, 28 |
| A method of a class with a list | 40, 47, 61 | 49, 41, 48 |
| A function that reads a class's simple object as a global | 3.9, 5.5, 6.0 | 4.2, 3.8, 4.1 |

A definition is compared with each earlier one that the controller still has. A function that defines a class with a shared list, and makes one object, took 5 ms at its 10th run and 26 ms at its 300th, against 0.6 and 0.8 ms in 0.8.0.
The stream's table, of 1,024 entries, bounds that.

## Still open: a class that was dropped

A function's class whose methods have closures is freed on the controller when the collector finds it. Its objects on the workers keep its copy, and a later call gets a fresh copy of the global.
So does a call that names a new definition which has other data in place of that global. Two fixes were built for a dropped class, and run on a model that such a function had made:

| Option | A write through the global | The model reads its labels | A call reads the global | Closures of 10 dropped classes still alive |
|---|---|---|---|---|
| Neither | lost | runs | runs | 0 |
| Never drop a class with such an object | refused | runs | refused | 10 |
| The attribute raises once the class is dropped | refused | refused | runs | 0 |

Each also refused 4 more of the 81 programs. The first leaks whatever the closures hold, which may be refs to weights. The second stops a working model when the collector runs, even for a list with no second name.

A third was not built. The controller could remember a dropped class's globals, and have each later call that reads one take the worker's copy while it is equal.
It would have to hold those objects, and every such call would be pickled twice for the rest of the session, since only workers know whether objects remain.

`test_objects_of_a_class_that_was_dropped_share_its_data` is an expected failure.

**Tests.** tests/codec/test_aliases.py.
