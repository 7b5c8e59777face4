# Workers shared a preload's socket pairs and event loops

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** With a `multiprocessing.Pipe()` made at import, ranks 0 to 7 read 6, 1, 2, 0, 7, 5, 4 and 3. With an asyncio loop made at import, some ranks never woke.
- **Cause.** The earlier fix listed what to renew: pipes, and sockets whose peer has a name. A pair's peer has none, and nothing looked at `epoll` or `eventfd`.
- **Fix.** _worker/preload_descriptors.py sorts every descriptor that the imports opened, and refuses the kernel objects that it does not know. It finds a pair's
  other end by binding a name to the first. Named pipes, files open for update, and nameless temporary files had the same fault.
- **Later,** an independent check of the change, run by a model, found a shared `scandir` and `NamedTemporaryFile`. The first now has its own position, and the second is refused if it is empty.
  It was first known by its name, which missed one with a `prefix`. Now `tempfile` is watched.
- **Native threads** have [a file of their own](preload-left-native-threads.md).
- **Left as it was.** Datagram and listening sockets stay shared, as a program that forks would have them.
- **Tests.** `test_each_worker_has_its_own_*` and `test_what_workers_would_mix_up_is_refused_with_the_remedy` in tests/host/test_preload.py.
