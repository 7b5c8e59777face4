# `busy` does not cover another stream's job

**Found by** an independent check of clients' records against the promises, run by a model. It is open.

**How it shows.** One stream keeps the GIL for 12 s inside `busy`. Another's step is waiting for a pool's job before a sum, and the generation ends with `WorkerStuck`.

**Cause.** A stream is excused only if its own thread keeps waking to ask for the GIL. Here the job's thread does.

**Why it was left.** Which thread a command waits for is known only to Python, which cannot run just then. Excusing the stream whenever any thread asks for the GIL would hide a real hang for all of `busy`,
since the runtime's own threads always do. Each wait would have to publish its threads beforehand. That was not built.

**Test.** `test_busy_covers_another_stream_whose_job_waits_for_the_gil`, an expected failure in tests/health/test_open_detection.py.
