# A finished script kept its file locks

**Found by.** An independent check of the PyTorch backend and `oarlock run`, run by a model.

**How it showed.** Each rank took `flock` on one file, and left the release to its exit. The job hung with no error.

**Cause.** A finished script's process stays until the generation ends, so that its links do not break.

**Fix.** Before it stays, it opens each locked file again in the same descriptor. Unlocking would take the lock from a child that shares it, and closing
would lose what a library's destructor writes later. A mapping of the file still keeps its `flock`.

**Still open.** Sockets and pipes stay open too. Closing them was not built: links are sockets and pipes as well, they arrive on another thread until the
interpreter has gone, and one that is closed by mistake ends a healthy job.

**Tests.** `test_a_finished_script_holds_no_lock`, `test_a_finished_scripts_child_keeps_the_lock_that_they_shared` and the expected failure
`test_a_finished_script_holds_no_connection` in tests/host/test_run_scripts.py.
