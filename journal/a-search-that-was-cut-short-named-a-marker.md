# A search that was cut short named a marker

**Found by** an independent check of the fixes, run by a model. Reading the search then gave its other cases.

**How it showed.** With `app.first = app.second = app.kinds["a"]`, a saved `app.kinds["a"].end` came back as the `end` of `"b"` in a run that chose `"b"`. A class that a function made was mistaken in the same way.
So was a marker of another module, a dict's key or a cache, if a variable such as `phase` held it at the save.

**Cause.** The search had five limits, and passed over places that it could not name. Whatever it had found then counted as all of the marker's names, even if those were only variables.

**Fix.** A search gives every route or raises, and follows every reference that the collector knows. A route counts only if the source assigns `object()` to a name on it.
The save is refused unless exactly one does. `NAME = object()`, in any module or class, needs no search. A restore no longer chooses between names.
Saves take turns with renewals on their thread, since each may now search for 0.1 s.

**Rejected.**

| Option | Why not |
|---|---|
| More visits to each holder | One more alias defeats any number. |
| Keep all routes, and refuse at the restore if they differ | An unchanged script could not restore its confirmed value. |
| Allow only `NAME = object()` | It needs no search, but refuses every request's token, and every object with a marker of its own. Classes need the search anyway. |

**Cost.** Some saves that 0.7.0 confirmed are refused, even if only the same program would restore them. The source grew by about 200 lines.
With torch and transformers imported, a save that holds one of the controller's markers takes 25 to 170 ms of its processor time. A burst with the same markers shares that.

**Tests.** `tests/saved/test_markers.py`.
