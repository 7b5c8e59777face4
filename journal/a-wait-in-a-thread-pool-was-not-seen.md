# A command that waited in a `ThreadPool` was called stuck

- **Found by** an independent check of the rule for other threads, run by a model.
- **How it showed.** A command waited in `multiprocessing.pool.ThreadPool.apply`, or for `asyncio.run` to end, while that thread did collectives with some ranks. Another rank waited, and got `WorkerStuck`.
- **Cause.** Waits were followed through `join` and futures. That pool has no futures, and `asyncio.run` joins its executor on a further thread, whose future nothing led to.
- **Fix.** Once the user imports that pool, its threads note their jobs, and waits for its results are followed by the same rules as an executor's. The joining thread leads to its future.
- **Tests.** `test_a_command_that_waits_for_its_threads_collectives_is_not_stuck` in tests/health/test_other_threads.py, and each way of waiting, and of not waiting, in tests/health/test_thread_waits.py.
