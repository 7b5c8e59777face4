# One session's exit handlers removed another's files

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A preloaded module made a scratch folder and removed it with `atexit`. After `replace()`, the old workers' exit
deleted what the serving session had written there.

**Cause.** Both sessions forked from one template, and so had the same folder.

**Fix.** Each generation has [its own template](preload-served-old-data.md).

**Test.** `tests/host/test_preload.py`: `test_one_sessions_exit_handlers_leave_anothers_files_alone`.

**Other attempts and costs.** Running the handlers only in the template was not built, since each worker's flushes would be lost.
