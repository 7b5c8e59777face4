# A preload's file was not flushed after a fault

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** Lines that finished commands had written were lost in all 7 workers that were killed in a later command.
- **Cause.** The last flush finds files through the collector, which does not list what a worker inherits.
- **Fix.** The template keeps a list of them.
- **Test.** `test_a_modules_file_is_flushed_before_a_busy_worker_is_killed` in tests/host/test_preload.py.
