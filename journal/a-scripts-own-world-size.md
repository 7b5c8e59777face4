# A script's own `RANK` and `WORLD_SIZE` were ignored

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Independent trials that each set `RANK=0` and `WORLD_SIZE=1` were put in one group, and summed together.

**Cause.** `env://` fell back on the session's rank and size without reading the variables.

**Fix.** It reads them. Under `oarlock run`, a world of one is the rank alone. Any other world that is not the job's is refused,
and the error names `--gloo`. With that, worlds are kept apart in the store by their `MASTER_PORT`.

**Test.** `test_a_script_may_set_its_own_rank_and_world_size` and `test_a_world_of_some_ranks_is_refused_with_the_remedy` in
conformance/test_run.py.
