# An `aio` call at a full line deadlocked an admitted step

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** Between a step's large `send` and its `recv`, another task's calls filled the line's 64 MiB. `WorkerStuck` ended a healthy session.

**Cause.** A stream's `aio` calls have one queue. Its head waited for room, which only the step's rest could make, and that was behind it.

**Fix.** While an admitted step is open, `aio` calls have 16 times the bytes and 4 times the places. Letting the step overtake would break the promised order, and no limit would let a flood take all of a worker's memory. Past the larger limit, the generation still ends.

**Cost.** Up to 1 GiB of arguments can wait in that time.

**Test.** `test_aio_calls_that_fill_the_line_do_not_keep_an_admitted_step_from_its_rest`.
