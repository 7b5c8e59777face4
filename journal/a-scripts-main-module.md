# A script was no longer `__main__` at its exit, and its `__file__` was relative

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** Under `oarlock run`, `torch.save` in an `atexit` function or a late thread could not find the script's classes.
It left a broken checkpoint over the old one, with status 0. And after `os.chdir`, a path built from `__file__` led to another
folder's file.

**Cause.** `runpy.run_path` puts the old `__main__` back after the last line, and uses the path as it was given.

**Fix.** The script runs in a new `__main__` that stays, with the attributes that Python gives it. Modules, folders and zip files
go through the function that `python -m` calls.

**Test.** `test_a_script_sees_what_it_sees_under_python` in tests/host/test_run_scripts.py compares each form with Python itself.
