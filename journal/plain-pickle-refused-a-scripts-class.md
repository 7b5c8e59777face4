# Plain pickle refused a script's class on workers

**Found by.** An independent check of the clients, run by a model.

**How it showed.** In a session, `dist.all_gather_object` of a script's dataclass raised `PicklingError`.

**Cause.** Torch uses plain pickle, which looks for the class in `__main__`. A worker's had none of the script's.

**Fix.** A worker's `__main__` finds the classes that commands have brought, the latest of each name (`_codec/main_module.py`). Storing them in the module would have kept a dropped class, and its data, alive.

**Test.** `test_plain_pickle_takes_a_scripts_class_on_workers`, in tests/codec/test_classes.py.
