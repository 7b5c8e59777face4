# A script that failed left its gzip and zip files unreadable

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** After an exception or `sys.exit(3)`, objects that write as they are finalized never did. `sys.excepthook` was
not called, and Ctrl-C gave status 1.

**Cause.** A failed rank left through `os._exit`. The other ranks had 1 s, which is less than PyTorch's teardown, even if their
scripts had finished.

**Fix.** A failed rank takes Python's own exit, with its status. The others have 30 s, as with torchrun, and `oarlock run` fails
if one's exit does.

**Also.** A comparison with Python showed a second loss, even with status 0. A script's class in `typing`'s cache kept the script's globals
alive, because the worker's inherited frames keep `typing` alive. Globals that survive the teardown's collection are now cleared after it.

**Test.** `test_a_script_ends_as_it_does_under_python` and `test_a_finished_rank_has_time_to_finalize_after_another_fails` in
tests/host/test_run_scripts.py.
