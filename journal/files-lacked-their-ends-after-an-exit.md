# Files lacked their ends after a worker's exit

**Found by** earlier probes, and shown again by an independent check of the manual's caveats, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After a clean `close`, a gzip file in a logging handler was truncated. | Python frees it only after it has emptied `gzip`. Plain Python loses it too. | Compressed files that are still open are closed after the teardown's collections, and before any module is emptied. |
| A finalizer found `None` in place of a patched `time.time`, and lost its write. | To free what commands leave in inherited modules, the worker set it to `None`. | The template notes its modules' functions and classes, and the worker puts those back. |
| After a fault, a `PyTorchFileWriter` in a global left 0 bytes, if torch was preloaded. | The teardown was skipped unless a survey found a finalizer, and it cannot see native objects. | With shared libraries there is always a teardown. It still leaves their own objects frozen. |

Closing the files right after the exit handlers would have been simpler, but would lose what finalizers log. A forked child's are left alone, since they may be its parent's.
The first version spared only a file whose lock a thread held, and so gave an end to a thread's unfinished save. Now none is closed that a living thread's frames name, and none at all if the exit gave up on a thread.

**Tests.** tests/host/test_last_writes.py, and `test_after_a_fault_a_survivor_frees_its_own_objects_of_a_shared_library` in conformance/test_preload.py.

**Cost.** A restart with PyTorch always pays for the smaller teardown, which [was measured](only-tested-libraries-are-shared.md) at under 0.1 s. A template copies its modules' tables once.
