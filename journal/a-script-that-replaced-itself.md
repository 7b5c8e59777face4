# A script that ended by `os.execv` or C's `exit` counted as a lost rank

**Found by.** Earlier checks of how scripts end, run by a model.

**How it showed.** The job failed with `WorkerLost` as soon as one rank ran another program, or a native library called `exit(0)`.

**Cause.** A worker's process must stay until all scripts have ended, or its links would break. Only `os._exit` and Python's own exit knew that.

**Fix.** A C exit handler treats `exit(0)` as `os._exit(0)`. `os.execv` starts the program as a child, and waits for it.
Signals are passed on, and the child's status becomes the script's.

**A fix that failed.** Keeping the GIL was meant to stop the script's other threads. Its own test failed under load, since they ran again between the child's end
and the worker's. A thread in a native call would not have stopped either. So a script with other threads gets the real `exec`, and still counts as a lost rank.

**What remains.** The program has another process id, and the script's memory and descriptors are not released. `_exit` or `execve` called from C cannot be
caught, and still count as a lost rank.

**Tests.** `test_a_script_may_end_by_running_another_program_or_by_cs_exit` and the two after it, in tests/host/test_run_scripts.py.
tests/host/test_open_scripts.py has what is left.
