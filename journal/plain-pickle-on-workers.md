# The standard pickle refuses a script's class on a worker

**Found by.** An independent check of 0.6.0's fixes, run by a model.

**How it shows.** In a command, `pickle.dumps(Score(3))` raises `PicklingError` if the script defines `Score`. This is open.

**Cause.** Pickle looks the class up in `__main__`, and a worker's is not the script.

**An attempt that failed.** A worker's `__main__` got a `__getattr__` that returned the script's class of that name, if it had exactly one. The expected failure passed. But after the controller had redefined the class, as
a notebook does, a worker loaded the controller's new pickle as the old class, and its method answered 1 for 2. A worker does not hear of a class until a command names it, and `pickle` makes the same look-up to write as to
read. The error is better than that wrong answer.

**Test.** `test_plain_pickle_takes_a_scripts_class_on_workers`, in tests/codec/test_classes.py.
