# After a preload, a spawned child could not return a script's class

**Found by** an independent check of the clients, run by a model.

**How it showed.** With `oarlock run --preload torch`, a spawned pool's `map` hung if its results were instances of the script's class.

**Cause.** A spawned child calls the script `__mp_main__`. Importing `multiprocessing` gives that name to the main module of the moment, which was the template's.

**Fix.** The script's module takes over that name along with `__main__`.

**Test.** `test_a_spawned_child_returns_the_scripts_class_after_a_preload` in tests/host/test_run_scripts.py.
