# An annotation kept a class from closing its file

- **Found by** an independent check of the record of clients' requests, run by a model.
- **How it showed.** A script's class held a gzip log. If `Optional[Log]` reached the workers, the log was truncated after a clean `close`.
- **Cause.** `typing`'s caches held the class, and the frames that a worker inherits keep those caches alive through the teardown.
- **Fix.** The exit clears them, and the registry of overloads, when it releases the script's classes.
- **Test.** `test_so_it_does_if_an_annotation_names_the_class` in tests/host/test_worker_exit.py.
