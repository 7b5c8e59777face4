# `close` lost what a worker's task or asynchronous generator had written

- **Found by** an independent check of the record of clients' requests, run by a model.
- **How it showed.** A task or generator that was suspended inside `with gzip.open(...)` left a truncated file, and `close` returned. So did a file that only a timer held.
- **Cause.** Nothing ended a stream's event loop, and the frames that stay alive through `Py_Exit` kept stream 0's from being finalized.
- **Fix.** Each stream's thread ends its loop as `asyncio.run` does, before pools are shut down, and then drops it. The clean-up has the threads' deadline. If it
  overruns that, or dies of `SessionClosed`, `close` raises.
- **Choices.** The loop is not closed, since an exit handler may have kept it. No task of ours waits for the others, since clean-up often cancels or awaits all tasks.
  Python 3.11's `wait_for` swallows a cancellation when its result is ready, as it is for a serving task that the last command fed. Only that task is cancelled again:
  doing so to all would break off clean-up that awaits.
- **The first fix broke three things,** which an independent check of it, run by a model, found. Cancelling a task cancelled the pool job that it awaited, so the exit now waits for
  those first. A timer that had fallen due ran, died of `SessionClosed` and failed the close, so a loop with nothing to end is not run, and only the errors of tasks and generators count.
  After a fault, clean-up took half of the exit handlers' second, so then the loop is only dropped, for the collector to finalize.
- **The wait for jobs had no bound,** as a second such check found, so a job that only its task's `finally` stops failed the close. The wait now ends a second before the threads' deadline,
  and `close` raises if a job is then cancelled or fails. An earlier end would close files under slow saves, which look the same. So such a close takes most of its time.
- **What is left.** After a fault, uvloop's tasks are not finalized, probably because its loop keeps itself alive. No fix was tried. The test stands in for it with a leaked reference.
- **Unchanged.** A dropped generator's clean-up waits for the stream's next `async def` command, or the exit. Running the loop to free a result would run other tasks between commands.
- **Cost.** A task that ignores its cancellation now takes the time of `close`, which then raises. Under `asyncio.run` it hangs.
- **Tests.** tests/host/test_async_exit.py.

**A cost of the bound on pool jobs.** An independent check, run by a model, queued 1.5 s of saves behind tasks and called `close(3)`. The last were cancelled after 1 s, and `close` raised. Before tasks were ended at all, they had finished. `close(10)` finishes them.
