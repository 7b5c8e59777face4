# `busy` did not cover another stream's job

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** One stream kept the GIL for 12 s inside `busy`. Another's step was waiting for a pool's job before a sum, and the generation ended with `WorkerStuck`.

**Cause.** A stream was excused only if its own thread kept waking to ask for the GIL. Here the job's thread did. Which thread a command waits for is known only to Python, which cannot run just then.

**Fix.** A command names its *helpers* in shared memory beforehand: the threads of each pool that it gives a job to or waits for, each thread that it joins, and likewise theirs.
The relay counts their wake-ups with the stream's own. The list ends with the command.

A stream that opened during the hold had no thread at all, and was called stuck too. An idle stream is now excused with no count.

**A mistake.** A job could join its own thread before its submitter had named the job, and that thread was then missed in 4 runs of 20. A new helper now brings whatever it is already waiting for.
An independent check of the fix, run by a model, found three waits that named nobody: `futures.wait` or `wrap_future` for an earlier command's job, and any for a process pool's. They do now.

**Rejected.**

- Excusing a stream whenever any thread asks for the GIL, or any that the command has started. The runtime's own threads always do, and so does a progress bar's, which would hide a real hang for all of `busy`.
- Having each job name its thread while it runs. The GIL changes hands just before a job begins and just after it ends, when nothing would be named.

**Limits.** A wait through a queue names nobody, as with messages. Only the last 64 helpers are kept.
A job that hangs beside its pool's other jobs is reported only once the GIL is free or the other stream's `busy` is over.

**Tests.** The last four in tests/health/test_needed_work.py.

**Cost.** About 10 microseconds, on a loaded machine, for each `submit`, `result` and `join` in a worker, and 512 bytes for each stream.
