# A busy survivor lost its files

**Found by** earlier tests, and shown again by an independent check of the manual's caveats, run by a model. Part of it is open.

**How it showed.** A worker that was asleep in a command when a peer died was killed a second later. Its exit handlers never ran, so a gzip file that an earlier command had written could not be read.
Under uvloop, an idle survivor also skipped its tasks' `finally` blocks.

**Cause.** The main thread exits the worker, and heard of the end only at its next call into the runtime. Tasks were left to the collector, which cannot free what a native loop keeps.

**Fix.** Half a second before the kill, after the files have been flushed, a signal raises the ending in the main thread's command. Commands on other streams were already left behind at that point.
A command that is handling the error is not interrupted, since it may be saving. Tasks that outlive the collection have their coroutines closed.

**A mistake.** The watch on scripts took the new handler for one of the script's own, which might yet act, and so reported no deadlock. The existing tests of scripts' hangs showed it.

**What remains, and why.** A native call that does not return at a signal runs no Python, so there are no exit handlers. Running them on another thread would let one save an array that the call is still writing.
If the call also keeps the GIL, files are not flushed either. Their buffers are private to objects that need the GIL, and the promise of 10 s leaves no time to wait for it. The only other way is to take buffering away from every file.

**Tests.** tests/host/test_last_writes.py. Its last test is an expected failure.

**Cost.** A command that knows nothing of the end runs on for half a second, where it had a whole one. Exit handlers can now follow a command that was cut short anywhere, and have half a second.
