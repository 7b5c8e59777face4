# The exception that failed a job was printed nowhere

**Found by.** An independent check of the clients and collectives, run by a model.

**How it showed.** A rank raised inside `try`, and its `finally: dist.barrier()` met another collective. Only the mismatch was
shown.

**Cause.** Once the generation had ended no traceback was printed, so that the ending would not be repeated for every rank.

**Fix.** Only the ending itself is left out. The error that the script was handling is shown.

**Test.** `test_the_error_behind_a_mismatch_is_shown` in tests/host/test_run_scripts.py.
