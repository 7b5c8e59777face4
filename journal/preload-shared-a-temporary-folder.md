# Workers overwrote each other's files in a preload's temporary folder

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** A module made a scratch folder as it loaded. Each worker wrote a file of one name there, and read back another's.
- **Cause.** A fork copies the path, and not the folder.
- **Fix.** The first worker to overwrite a file there has it until it removes or renames it, and the others get `PermissionError` with the remedy (`_worker/preload_scratch.py`).
  That takes an audit hook, which only a worker whose preload left such a path has.
- **Later,** a check of that, run by a model, found it refusing workers that took turns by `open(lock, "w")` and `flock`. A file named as a lock is now free, and so is a worker that has locked one.
- **Open.** Python hears nothing of native code's files, so `torch.save` is missed. Renaming onto a file and `os.open` are let through, since caches and lock files are made that way.
- **Why nothing else will do.** These were rejected on paper.

  | Option | Why not |
  |---|---|
  | A copy for each worker, under a new name | Any string, `Path` or native object may hold the old one. |
  | A copy under the same name | A mount needs privileges. A link through `/proc/self` leads elsewhere in the worker's own subprocesses. |
  | Refuse the preload | A module that only reads there, or names its files by rank, makes the same calls as it loads, and is correct. |
  | Make the folder read-only | It stops files that are named by rank, and does not stop root. |
  | Watch it with `inotify` | That does not say who wrote. |

- **Tests.** `test_no_worker_overwrites_what_another_wrote_in_a_preloads_temporary_files` and the three after it, in tests/host/test_preload.py.
