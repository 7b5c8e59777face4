# A full queue held a `CommandError` back

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** One rank raised at once, the others took 6 s, and another thread filled the queue. `get` raised after 6 s. Polls with `sync(0)` saw the error only by luck.
- **Cause.** A caller that waited to issue its fetch did not look at the errors. And a timer failed only the `sync`s that were waiting as it fired.
- **Fix.** A `get` or `sync`, also under `aio`, looks for a ripe error while it waits for its turn or for room, and before it times out. `fetch` still returns when `call` would.
- **Rejected.** Trying again with short timeouts would restart the clock of the worker that holds the queue up.
- **Tests.** tests/commands/test_errors_behind_a_full_queue.py.
