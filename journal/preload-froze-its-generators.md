# A preload's own `gc.freeze` hid its generators

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** A module ended with `gc.freeze()`, as is usual before a fork. Its unseeded NumPy generator drew alike on all workers.
- **Cause.** Generators, files, finalizers and mutexes are found through the collector, which does not list what is frozen.
- **Fix.** `gc.freeze` does nothing during the imports. The template calls it after it has looked.
- **Test.** `test_a_modules_own_freeze_hides_no_generator` in tests/host/test_preload.py.
