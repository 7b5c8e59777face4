# A preloaded module took every worker for rank 0 of 1

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** With `int(os.environ.get("RANK", 0))` at import, a sum of 4,950 came back as 39,600.
- **Cause.** A template imports once for all of a host's ranks, before they exist.
- **Fix.** No one value is right, so a preload that asks for those variables is refused. PyTorch and transformers do not ask as they load.
- **Test.** `test_a_module_that_reads_its_rank_as_it_loads_is_refused` in tests/host/test_preload.py.
