# A handler that sets a flag lost its save

**Found by.** An independent check of the manual's caveats, run by a model.

**How it showed.** A script set a flag on SIGTERM, and saved after the step. One rank was 20 s late in one native call, and the others' sum failed after 15 s. torchrun with gloo made the save.

**Cause.** The limit is for handlers that save by themselves. It was lifted once any rank's handler had returned, but here none could run.

**Fix.** It is also lifted if the handler's code raises nothing, and calls only such as `set`, `append`, `print` and a logger. That is a guess, but a wrong one only waits as gloo does. It costs nothing.

**Not chosen.** A later limit, or none while a peer is in a native call, takes the time from handlers that save. A native call is also what a stuck peer is usually in.

**Open.** A handler that returns after calling anything else: see [the handlers that are left](handlers-that-can-still-lose-a-save.md).

**Test.** `test_a_script_that_sets_a_flag_saves_though_no_rank_could_run_its_handler`.
