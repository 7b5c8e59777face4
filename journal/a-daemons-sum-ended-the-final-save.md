# A daemon thread's sum ended the job during its final save

- **Found by** an independent check of clients, run by a model. 0.5.0 passed its script.
- **How it showed.** Under `oarlock run`, each rank summed metrics on a daemon thread. Rank 1 finished, and rank 0 was killed while it saved: "rank 1 left command 1 of stream 1 without entering its allreduce".
- **Cause.** A finished script counted as having skipped the collective, whichever thread waited for it.
- **Fix.** A wait in a collective says whether only a script's daemon thread needs it (`StreamHealth.is_dispensable`), and the monitor then lets it stand. It is needed once the main thread waits with no timeout,
  for a second, either for that thread or with no other thread at work for it, and once a thread that is no daemon waits for the stream's nonblocking collectives.
- **A first version** left a main thread's wait for an event to the search for blocked ranks. That search excuses it, since a signal handler may set the event, so a script hung.
- **A second version** took any third thread for one at work. A check by another model hung a script with the idle monitor of a `tqdm` bar. Now a thread counts only if it is not waiting itself, and a daemon only if the main thread waits for it.
- **Cost.** A main thread that polls for such a daemon, or waits for its event while a thread that is no daemon works, now looks like work, and waits for the stall limit.
- **Tests.** The cases named "a daemon's sum", and `test_a_daemons_nonblocking_sum_lets_its_script_finish_its_work`, in tests/health/test_script_hangs.py.

## What is left

A script that does wait for that collective still ends, where gloo raises in the one thread. That was not attempted. It needs a collective that can be broken off on all of its live members while the generation
goes on, and a stream's groups share links and shared memory that would then be out of step.

**What the fix hides.** An independent check of it, run by a model, found that a main thread in `SimpleQueue.get` is missed like one that polls. It has no frame that tells it from a save in native code.
Before the fix that job ended within 5 s. The fix stays, since a lost save is worse: `test_a_native_wait_for_a_daemons_sum_with_a_finished_rank_is_reported` is an expected failure.
