# A global that is also a class's attribute

**Problem.** After `TABLE = {}` and `class Model: table = TABLE`, a worker had two dicts: class data is sent once, and globals with every call. A method that wrote through one name and read through the other lost its write.

| Option | Verdict |
|---|---|
| Refuse every such call | Sound and short, but `labels = LABELS` in an `nn.Module` is ordinary. |
| Send the global as "whatever `Model.table` is" | Wrong once a worker has assigned that attribute: Python's global keeps the old object. |
| Have workers remember every container in a class | A dict has no weak references, so `Model.cache = {}` would no longer free the old cache. |
| Remember only those that the script has another name for | Chosen. Python keeps those alive too. |

Only the last was built. The search for other names runs when an attribute is sent, and stops after 10,000 items. It is a guess, so what it misses is refused.

Pickle offers no hook for a plain dict. The call is therefore pickled again, after stand-ins whose entries in the memo are given to the containers.

The sender's time for one `send`, in microseconds, in three alternating runs on a busy machine:

| The call names | 0.6.0 | Now, with the release's other changes |
|---|---|---|
| A class with no container | 13.9, 15.5, 13.6 | 14.2, 18.2, 18.7 |
| A class with a list, and another list | 17.5, 17.0, 16.1 | 24.2, 24.6, 26.8 |
| A class and a global that share a list | 13.9, 16.9, 15.1 | 79.4, 77.4, 81.0 |

A call that does not name the class still gets a fresh copy of the global, and so does a container that is reached only through an argument or through another kind of object.

## An independent check, run by a model

It ran 44 small programs as scripts and in an IPython kernel. Seven that only read a shared list, and that 0.6.0 ran, were refused, and an eighth crashed. A probe of its own found the first row below.

| Find | Mend |
|---|---|
| With `TABLE = {"sums": SUMS}` in a class, `TABLE["sums"]` was the class's array and `SUMS` the call's, so a write was lost. 0.6.0 had them as one. | The call is refused if its second pickle still copies anything mutable that is inside a shared container. |
| A class that the call reached only through the container, as in a registry, was missing from the second pickle, and so were its methods' globals. | That pickle names all the classes of the first. |
| `LABELS` in both a dataset and a model was refused. | The worker merges the classes' copies while they are equal, and otherwise refuses. |
| A list was refused if its other name was a local variable, came later, or lay behind a data set that used up the search. | Workers remember every list or set that has items, all numbers or text. Not so a dict: `{"version": 0}` may gain weights, which would then outlive a swap. |

Each call that named a class with a container also copied its pickle's memo, which took a method's `send` from 29 to 35 µs, and from 62 to 105 with 200 requests in its arguments.
Now only a call with a container or tuple among its variables does. The others cost the same as with no check, within the noise. Those still pay 4 µs for a small list, and about 40 for 200 requests.

It looked for a shorter rule, and found none. These were reasoned about, and not built:

| Option | Why not |
|---|---|
| Go back to two copies | Shortest, and each copy is consistent in itself, but the lost write returns. |
| Let the call's fresh copy replace the attribute | It needs no search or stand-in. But it must refuse once a worker has changed the attribute, and objects that held the old copy are split from the new. |
| Compare the copies after each command | Any later command can write, so each would pay for the comparison. |

The two promises conflict: a call brings the controller's values, and a class's data is the worker's.

## One rule for every object, tried and withdrawn

Three cases still lost a write: an object that is no dict, list or set, a call that does not name the class, and an object that only two classes share.

**Choice.** The controller gives each mutable object in an attribute a random key. A changed attribute gets new keys, except for objects that an unchanged attribute of any class holds too.
A class that arrives with a known key takes the worker's object, so nothing is merged by equality any more, and classes may load in any order. A variable travels as the key.

| Part | Chosen | Rejected, by reasoning |
|---|---|---|
| A call that meets the object | It names the class only if that attribute has changed, or if its stream lacks a change to the class. | Always name it. Reading `LABELS` would then reset the methods' globals, stop other streams, and fail if the class had gained a session. |
| The workers' table | Strong only for the outermost object that has another name. Otherwise weak, or for a dict or list, its address and a hash of its items. | All strong, which keeps swapped weights alive. The address alone, which a new dict reuses at once. |
| Putting the object into a later class | `deepcopy` with a prepared memo, which reaches tuples and `partial`s. | Writing into dicts and lists, which would refuse two classes that only read a list through a tuple. |
| All three cases | | Refusing them. The controller cannot tell a reader from a writer. |

The first version copied the pickler's memo in each call that had a mutable variable, once any class with data had been sent. A native walk of the variables alone replaced that.
The sender's time for one `send`, in microseconds, in alternating runs under a load of about 120 on 32 cores:

| The call has | Before | With the memo | With the native walk |
|---|---|---|---|
| An unshared list | 11.4, 12.0, 11.1 | 17.2, 17.5 | 12.4, 8.5, 8.3 |
| The same, and 200 dicts as an argument | 54, 33, 37 | 117, 115 | 36, 55, 52 |
| 200 unshared dicts in a global | 53, 52, 50 | 116, 72 | 48, 45, 46 |
| A class with data, and an unshared list | 34, 25, 35 | 36, 21 | 27, 25, 23 |
| A class, and a list that it shares | 110, 82, 119 | 130, 86 | 147, 91, 123 |
| That list alone | 12, 8, 13, as a copy | 94, 95 | 109, 67, 79 |

The first call with a class of 100,000 lists takes 1.8 to 2.2 s, against 0.7 to 0.8. The same 42 of the 44 programs run; the other two share nothing.
The hope of less code failed: the merging went, but the keys and the workers' table are longer than it was.

**What remains.** The README has three cases. A class that a worker made has no keys. A change is found by comparing pickles, which miss an equal object in place of an inner one. A `scatter`'s values do not go through a call's pickler.
Two classes with no variable between them also differ from the controller's change until both have been named, as any change to a class waits for that.

The half-filled global was left. Pickling the class first would store the dict whole, but a `__setstate__` inside the dict would then read the previous call's globals, which is a wrong answer with no thread involved.

**Why it was withdrawn.** An independent check, run by a model, found programs that 0.6.0 answered rightly and this rule did not. In a call that did not name the class, a function in a shared dict read an old global,
and a shared object kept an old `cached_property`. A call that only read a shared config was refused after a worker's `setdefault`, if a local variable or an object held it. The README lists what arrives as two without the rule.

**Test.** tests/codec/test_aliases.py.
