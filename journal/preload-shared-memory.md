# Workers shared a preloaded module's locks and values

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A module's `multiprocessing.Value` counted on across ranks and sessions. A worker that was killed while it held
the module's lock blocked every later session on that host.

**Cause.** A fork keeps shared mappings shared, and nothing looked for them.

**Fix.** A preload that leaves a writable shared mapping with no name is refused, and the error gives the remedy. PyTorch, its
compiler and a `transformers` model that has run leave none.

**Test.** `tests/host/test_preload.py`: `test_what_workers_would_mix_up_is_refused_with_the_remedy` and
`test_harmless_pipes_and_mappings_are_allowed`.

**Other attempts and costs.** Giving each worker a copy was not built: it would silently break a lock that was meant for all of
them.

The first version refused mutexes too. A check of the fix, run by a model, showed that this refused any preload that used `tqdm`, as
`from_pretrained` does. A mutex holds no data, and no longer outlives its generation, so it is allowed:
`test_a_mutex_is_allowed_and_a_dead_holder_does_not_block_the_next_generation`.

Another such check found that `SharedMemory(create=True)` passed, since it makes up a name. One that the imports make so, and keep, is now removed and refused:
`test_a_shared_memory_object_is_refused_only_if_the_module_gave_it_no_name`.
