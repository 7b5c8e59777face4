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

The two promises conflict: a call brings the controller's values, and a class's data is the worker's. The README lists what still arrives as two.

**Test.** tests/codec/test_aliases.py.
