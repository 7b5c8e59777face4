# A hang outside a call was not reported behind a full queue

**Found by** the model that was fixing failure detection, from the leads of independent checks.

**How it showed.** A rank hung in a fetch or a `__del__`, or its GIL kept it from starting its one command. Other ranks' commands filled the queue, and the caller blocked until `command_timeout_s`.

**Cause.** The controller named only ranks with a call to finish. The monitor also spared an idle rank with just one, which might still be arriving.

**Fix.** A fetch is a rank's own work too, and [arriving bytes](a-slow-command-was-no-progress.md) are now progress, so such a rank needs no sparing.

**Undone.** A rank with nothing of its own in the queue was made to owe the passing of each command, which reported the `__del__`. An independent check of that fix, run by a model,
showed that it ended a slow finalizer inside `session.busy`. A free is issued later, by any thread, so no block covers it, and a library's `__del__` cannot call `oarlock.busy`. That hang stays open: `test_a_rank_that_hangs_in_a_finalizer_is_stuck_once_the_queue_behind_it_is_full`.

**Tests.** `test_a_rank_that_hangs_outside_a_call_is_stuck_once_the_queue_behind_it_is_full`, and the next two, in tests/health/test_needed_work.py.

**Cost.** A healthy `__reduce__` of over `stall_timeout_s` now ends a generation whose other ranks it leaves idle behind a full queue, as a call does.
