# Files beside a sent module were deleted

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A function of `py_modules` wrote its result beside `__file__`. `close` returned, and the host removed the private folder with the result in it.

**Fix.** The folder has a list of what was sent, with each file's inode and time. Removal takes only those files, if unchanged, and `__pycache__`. Whatever else is there stays, at the path that the program was given.
A folder whose list was never finished has seen no user's code, and goes whole.

| Option | Why not |
|---|---|
| Make the folders read-only, so that the write raises | Root ignores that, and containers run as root. Python could also keep no bytecode there. |
| Have `close` raise | A fault also removes the folder, and has no `close` to tell. |
| Mark sent files by one fixed time, and keep no list | `filecmp` and `rsync` would take two versions of equal size for the same file. |

None of those was built.

**Cost.** A module that writes scratch files beside itself leaves a folder in `TMPDIR` for each generation.

**Test.** `test_what_a_worker_writes_beside_a_sent_module_stays`.
