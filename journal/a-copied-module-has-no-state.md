# A module that travels by value has no state

**Problem.** After `register_pickle_by_value(layout)`, `layout.split(2)` assigned a global, and the next command read 1. Each command gets fresh variables. That is the documented rule for a script, but a module's author expects what `import` gives.

| Option | Verdict |
|---|---|
| Refuse only `global` statements | `CACHE[key] = value` is forgotten just as silently. |
| Also look in the bytecode for changes in place | A guess that permits: `fill(CACHE)` shows nothing. |
| Keep the module's globals on the worker | That is an import, which `py_modules` gives, and it would stop the controller's later assignments from arriving. |
| Refuse any variable that is assigned, or whose value is not known to be immutable | Chosen. |

The price is that a dict which is only read is refused too. The remedy is one argument, and both example servers' modules pass as they are.

Only the functions that travel are checked, with their globals, cells, defaults and attributes, so an unused table does no harm. Code that has the module object can reach everything, so then all globals are checked, and the copy
refuses assignments. A closure that a call has returned is not the module's state, and travels as it would from an imported module. A class's data already lasts on a worker.

An independent check, run by a model, found three kinds of state that were still forgotten: an attribute that a function first gives itself on the worker, a `singledispatch` table, and a frozen dataclass's `cached_property`.
Now code is refused if it names an attribute of a function that travels by value, and so is such a dataclass. A `setattr` on a function is still not seen.

**Test.** tests/codec/test_copied_modules.py.
