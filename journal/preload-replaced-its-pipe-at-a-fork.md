# Workers aborted after a preload had used Arrow

- **Found by** a model that tried real libraries as preloads, while it worked on [native threads](preload-left-native-threads.md).
- **How it showed.** After `pyarrow.csv.read_csv` at import, every worker got SIGABRT as it started.
- **Cause.** Arrow replaces a pipe in each forked child. The new one took the lowest free numbers, which the relay then closed, since it keeps a preload's descriptors by number.
- **Fix.** The free numbers below those are filled for the moment of a fork, so the new pipe gets the old one's. A library that opens the new one before it closes the old would still lose it.
- **Test.** `test_a_module_may_replace_its_pipe_at_every_fork` in tests/host/test_preload.py.
