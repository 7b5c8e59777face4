# An annotation kept a class from closing its file

- **Found by** an independent check of the record of clients' requests, run by a model.
- **How it showed.** A script's class held a gzip log. If `Optional[Log]` reached the workers, the log was truncated after a clean `close`.
- **Cause.** `typing`'s caches held the class, and the frames that a worker inherits keep those caches alive through the teardown.
- **Fix.** The exit clears them, and the registry of overloads, when it releases the script's classes.
- **Test.** `test_so_it_does_if_an_annotation_names_the_class` in tests/host/test_worker_exit.py.

## What is left

A probe put a gzip file in 30 places. It is still truncated behind a `logging` handler, `copyreg`, a context variable of the main thread, a warning filter, a hook of `sys`, `threading`,
`gc` or `fork`, or an attribute of the `oarlock` module. Plain Python 3.11 lost it in each of those but the last, depending for `copyreg` and `threading` on what it had imported.
Nothing was built for these. Unlike caches, the tables cannot be emptied, since finalizers log and pickle. Closing every file that is left would close one under a daemon thread,
which [aborts Python](worker-exit.md).
