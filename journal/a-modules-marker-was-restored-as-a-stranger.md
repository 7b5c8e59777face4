# A module's marker was restored as a stranger

**Found by** a reading of the saved values' code, by a model. 0.7.0 has no code for it either.

**How it showed.** Workers padded a batch with their module's `PAD = object()`. After `restart()`, the restored batch had no item that was `PAD`.

**Cause.** Only the controller named markers, and it never had this one. Each worker's import makes its own.

**Fix.** A worker names those that [its modules make](a-search-that-was-cut-short-named-a-marker.md), and the restoring worker looks them up.
An independent check of the first fix, run by a model, found that it named only plain constants. It missed `cast(Any, object())`, a table's item, and a name that an enum also used.
Workers and the controller now share one search and its refusals. It covers the program's own modules whose text has `object()`, and any module with a variable that holds the marker.

**Open.** Installed packages' containers are not searched: every save with a marker of its own would have to walk all that they hold, or be refused.
`test_new_workers_get_a_marker_from_an_installed_packages_table` is expected to fail.
Searching every installed module whose text has `object()` was tried, and undone. With transformers imported, a save of a private marker took 0.3 to 0.5 s against 0.1 to 0.2 s, in single runs.
Beside 30,000 small lists it was refused, though it is saved today. The test also still failed, which was not looked into.

A further check, run by a model, found that a large table in one of the program's own modules now refuses such a save. A search that was cut short cannot show that the marker is private, so that is left:
`test_a_private_marker_is_saved_beside_a_modules_large_table` is expected to fail.

**Cost.** A save of a value with markers holds up its stream for a look at all modules and classes, about 30 ms with torch. Its handle has a name for each rank's marker.

**Test.** `test_new_workers_get_their_own_modules_marker`.
