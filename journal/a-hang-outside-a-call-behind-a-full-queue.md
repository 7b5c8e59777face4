# A hang outside a call was not reported behind a full queue

**Found by** the model that was fixing failure detection, from the leads of independent checks.

**How it showed.** A rank hung in a fetch or a `__del__`, or its GIL kept it from starting its one command. Other ranks' commands filled the queue, and the caller blocked until `command_timeout_s`.

**Cause.** The controller named only ranks with a call to finish. The monitor also spared an idle rank with just one, which might still be arriving.

**Fix.** A fetch is a rank's own work too, and [arriving bytes](a-slow-command-was-no-progress.md) are now progress, so such a rank needs no sparing.
Any other rank that blocks the caller owes the passing of one command, as a free is.

**Left as it was.** A rank with nothing of its own in the queue is not blamed while its GIL is held, or while it waits for another stream. That is some other stream's long call, which 0.7.0 allows.
So a `__del__` that hangs with the GIL is still left to `command_timeout_s`.

**Tests.** `test_a_rank_that_hangs_outside_a_call_is_stuck_once_the_queue_behind_it_is_full`, and the next, in tests/health/test_needed_work.py.

**Cost.** A healthy `__reduce__` or `__del__` of over `stall_timeout_s` now ends a generation whose other ranks it leaves idle behind a full queue, as a call does.
