# A global that is also a class's attribute

**Problem.** After `TABLE = {}` and `class Model: table = TABLE`, a worker had two dicts: class data is sent once, and globals with every call. A method that wrote through one name and read through the other lost its write.

| Option | Verdict |
|---|---|
| Refuse every such call | Sound and short, but `labels = LABELS` in an `nn.Module` is ordinary. |
| Send the global as "whatever `Model.table` is" | Wrong once a worker has assigned that attribute: Python's global keeps the old object. |
| Have workers remember every container in a class | A dict has no weak references, so `Model.cache = {}` would no longer free the old cache. |
| Remember only those that the script has another name for | Chosen. Python keeps those alive too. |

Only the last was built. The search for other names runs when an attribute is sent, and stops after 10,000 items. It is a guess, so what it misses is refused. So is a container in two of the call's classes, since each class has its own pickle.

Pickle offers no hook for a plain dict. The call is therefore pickled again, after stand-ins whose entries in the memo are given to the containers.

The sender's time for one `send`, in microseconds, in three alternating runs on a busy machine:

| The call names | 0.6.0 | Now, with the release's other changes |
|---|---|---|
| A class with no container | 13.9, 15.5, 13.6 | 14.2, 18.2, 18.7 |
| A class with a list, and another list | 17.5, 17.0, 16.1 | 24.2, 24.6, 26.8 |
| A class and a global that share a list | 13.9, 16.9, 15.1 | 79.4, 77.4, 81.0 |

A call that does not name the class still gets a fresh copy of the global, and so does a container that is reached only through an argument or through another kind of object.

**Test.** tests/codec/test_aliases.py.
