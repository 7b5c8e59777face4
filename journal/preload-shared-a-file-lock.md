# All of a host's workers held a preload's file lock at once

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** A module opened a lock file with mode `"w"`. Workers that took its `flock` to add to a count lost updates.
- **Cause.** Workers share such an open file, so that their writes do not overwrite each other. The lock belongs to the open file too.
- **Fix.** Each worker opens a file anew if it appends. For any other, `fcntl.flock` locks a second open file of the worker's own (`_worker/preload_locks.py`).
  Appending to all of them was rejected, since that would break writes at a chosen offset. `os.close` is wrapped from the first lock on, since a check, run by a model, saw workers hang when it did not unlock.
- **Native calls** of `flock` pass that wrapper by. So a file whose name ends in the word `lock`, which holds no data to lose, is opened anew too. For any other name that is open: the kernel keeps the position and the lock
  in one open file, so workers that share the first share the second.
- **Closing.** Another such check found that the second open file does not follow `dup` or a child, and that `os.fdopen` and `from os import close` do not unlock it. Lock files are now free of that, and for other names it is open.
  Refusing their `flock` would stop programs that only lock and unlock, which are right. The wrappers also took a `self` when a class held them, and no longer do.
- **A fix that failed.** Opening the file anew at the first `flock` gave each worker its own position. A check of that, run by a model, lost most lines of a log that was also written without the lock.
- **Tests.** `test_a_lock_on_a_file_that_a_module_opened_for_writing_excludes_other_workers` and the others about locks, in tests/host/test_preload.py.
