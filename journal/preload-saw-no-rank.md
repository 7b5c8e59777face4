# A preloaded module took every worker for rank 0 of 1

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** With `int(os.environ.get("RANK", 0))` at import, a sum of 4,950 came back as 39,600.
- **Cause.** A template imports once for all of a host's ranks, before they exist.
- **Fix.** No one value is right, so a preload that asks for those variables is refused. PyTorch and transformers do not ask as they load.
- **Later,** another such check read them from a copy of `os.environ`, as pydantic-settings does. Many modules copy it for a subprocess, so copying cannot be refused. A copy now has
  a sentence for each of them, which names the remedy when `int` or a comparison with digits fails on it. A check of that, run by a model, found the sentence in subprocesses, and in workers that put the
  copy back. Now `subprocess` leaves it out during the imports, and each worker fills in the dicts that hold it.
- **Tests.** `test_a_module_that_reads_its_rank_*` and `test_a_module_may_copy_the_environment_and_put_it_back` in tests/host/test_preload.py.
