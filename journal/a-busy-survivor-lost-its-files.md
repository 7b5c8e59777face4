# A busy survivor lost its files

**Found by** earlier tests, and shown again by an independent check of the manual's caveats, run by a model. Part of it is open.

**How it showed.** A worker that was asleep in a command when a peer died was killed a second later. Its exit handlers never ran, so a gzip file that an earlier command had written could not be read.
Under uvloop, an idle survivor also skipped its tasks' `finally` blocks.

**Cause.** The main thread exits the worker, and heard of the end only at its next call into the runtime. Tasks were left to the collector, which cannot free what a native loop keeps.

**Fix, for tasks.** Those that outlive the collection have their coroutines closed. It costs nothing without them.

**An attempt that was undone.** Half a second before the kill, a signal raised the ending in the command, unless that was already handling it. The handlers then ran. But two independent checks of the fixes, run by models, showed a worse loss:
a save of 0.7 s after the fault was broken off, and its `with` block closed a valid gzip file with rows missing. Nothing can tell a command that will end in time from one that will not.
The signal's handler also hid scripts' deadlocks at first, since their watch took it for the script's own.

**A second attempt,** in a trial, ran the exit handlers on the main thread just before the kill, without unwinding the command. No `with` block closed, and the gzip file was whole.
But a handler that saved 20 layers, which the command was updating, wrote a mixture of two steps in 8 runs of 10. Today's kill leaves the last good save. Nothing tells a handler that closes from one that saves.
Python, too, runs no exit handlers and flushes nothing when torchrun's SIGTERM ends a survivor.

**What remains.** Interrupting only after the whole second would delay the kill, and so every such restart, and would still make a longer save look whole. Running the handlers on another thread would let one save what the command is still changing.

If a native call keeps the GIL, files are not flushed either. Their buffers are private to objects that need the GIL, and a worker cannot be given unbounded time. The only other way is to take buffering away from every file.

**Tests.** tests/host/test_last_writes.py, where `test_a_survivor_that_stays_in_its_command_runs_its_exit_handlers` and `test_a_survivor_whose_native_call_keeps_the_gil_flushes_its_files` are expected failures.
