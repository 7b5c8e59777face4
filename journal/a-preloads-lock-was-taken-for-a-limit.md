# A lock that a preload found taken was reported as `RLIMIT_NPROC`

**Found by.** An independent check of programs that follow 0.5.0's manual, run by a model.

**How it showed.** `replace()` tried again for all of its patience, and then said that a template was out of threads or processes.

**Cause.** Each generation imports its preload, so the new one met the serving one's `flock`. That gives `EAGAIN`, as a failed fork does, and the agent has only the traceback's text.

**Fix.** A traceback that shows a locking call is no sign of a limit, so the start is refused at once, with the module's own error. A lock in native code can still be taken for a limit, with its traceback beneath.

**Not done.** Sharing one import again would bring back old weights. The changelog has the upgrade step.

**Test.** `test_a_lock_that_a_preload_finds_taken_is_not_blamed_on_a_limit` in `tests/fleet/test_sick_hosts.py`.
