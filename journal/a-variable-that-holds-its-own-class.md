# A variable that holds its own class

## The problem

Pickle makes a dict before its items. In `REGISTRY = {"a": A, "b": B}`, where methods read `REGISTRY`, loading `B` stored the empty dict in the class's globals. It needs no slow hook: a worker's thread that polled such a
registry during 300 calls missed a key in each of 6 runs, with classes or objects in it, and as a global or a closure.

The programs that were written to compare the options showed a second wrong answer, with no thread. If a call reached the class before the dict, the `__setstate__` of an object in the dict read the previous call's constants.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Store all variables after unpickling | Every `__setstate__` would read old values. |
| The same, but store one as soon as the loading thread's code names it | That may be half filled. A hook that hands its work to a pool would get old values. |
| Pickle classes first | A second class in the dict still stores it early. |
| Refuse such a call while the worker has a thread | A registry beside a progress bar is an ordinary program. |
| **Find the circular variables in the controller. Load the others first, and withhold those until they are whole** | Chosen. |

All code that runs after that sees the new values. Only a hook *inside* a circular variable could read an old one, so a trace function refuses it, for just that part of the load.

## What it refuses

Of 14 small programs, 5 answered wrongly, 3 rightly, and 6 raised `NameError` or `KeyError`. Now 8 are right, and the same 6 get an error that names the remedy.
Two of those used to work if the class had been sent while the variable was empty: a singleton that the controller makes and keeps in a global, and a `__setstate__` that adds its object to a global list.
Both read the previous call's value. They are now refused in either order.

## Cost

The controller pickles a mutable variable once more to see what it leads to, unless it holds only numbers, text and arrays. A circular one has the whole call pickled again. A repeated call pays nothing.
This is the caller's CPU time for a `send`, in µs, on a busy machine, with the range of three alternating runs.

| The methods' global dict holds | Before | After |
|---|---|---|
| A number, in a repeated call | 10 | 7-14 |
| Two classes, in a repeated call | 7-11 | 11-12 |
| An array of 8 kB | 37-50 | 50-53 |
| 1,000 lists | 148-191 | 204-235 |
| Two classes and that array | 40-58 | 109-234 |

## Wrong guesses

- We expected to have to keep serving a hook that reads the earlier keys of its own dict. Pickle sets a small dict's items all at once, so that had always raised `KeyError`.
- The first version counted all of a call's functions as one user of the class's globals. Any table of lambdas would then have been circular, so each function now counts by itself.
- We refused a hook as soon as its code named the variable. Of 28 ordinary programs, that broke 4 that 0.6.0 ran, such as a config whose `__getattr__` falls back to a global default: pickle calls it to look for `__setstate__`.
  The trace now refuses only the instruction that uses the variable. Tracing lines would still refuse `DEFAULT.size if size is None else size`. The tests pass on Python 3.11 to 3.14.
- We took constants to be safe. A new helper function or frozen dataclass is also made before it is filled, and a probe at each call and return read a field's default in place of its value.
  Constants are now withheld too, but only when they change. A `send` with a new dataclass each time went from 119-124 to 116-181 µs, and one with an unchanged helper from 35-41 to 34-58.
