# A script that ended by `os.execv` or C's `exit` counts as a lost rank

**Found by.** Earlier checks of how scripts end, run by a model.

**How it showed.** The job failed with `WorkerLost` as soon as one rank ran another program, or a native library called `exit(0)`.

**Cause.** A worker's process must stay until all scripts have ended, or its links would break. Only `os._exit` and Python's own exit knew that.

**An attempt that was undone.** A C exit handler treated `exit(0)` as `os._exit(0)`. `os.execv` started the program as a child, kept the GIL while it waited,
passed signals on, and took its status. An independent check, run by a model, showed that this turned a loud error into silent losses:

- The script's other threads ran again as the child ended, and overwrote its output. A second try left scripts with threads to the real `exec`.
- Staying inside an exit handler skipped shared libraries' destructors, so Fortran's files were left empty.
- A frozen child was never found, since its parent went on sending heartbeats.
- Variables set by `putenv` were dropped.

**Test.** `test_a_script_may_end_by_running_another_program` in tests/host/test_open_scripts.py, an expected failure.
