# A module's marker was restored as a stranger

**Found by** a reading of the saved values' code, by a model. 0.7.0 has no code for it either.

**How it showed.** Workers padded a batch with their module's `PAD = object()`. After `restart()`, the restored batch had no item that was `PAD`.

**Cause.** Only the controller named markers, and it never had this one. Each worker's import makes its own.

**Fix.** A worker names those that [its modules make](a-search-that-was-cut-short-named-a-marker.md) as constants, and the restoring worker looks them up.

**Cost.** A save of a value with markers holds up its stream for a look at all modules and classes, about 30 ms with torch. Its handle has a name for each rank's marker.

**Test.** `test_new_workers_get_their_own_modules_marker`.
