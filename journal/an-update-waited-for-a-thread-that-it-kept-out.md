# An update waited for a thread that it kept out

**Found by** an independent check of the supervisor, run by a model.

**How it showed.** After one call of `current()`, an update that loaded its shards in a thread pool hung for `patience_s`, 300 s by default. So did every request, and the error advised more patience.

**Cause.** On such a session `fn` runs inside `exclusive`, and a pool's thread cannot be told from a request's.

**Fix.** While the block keeps somebody out, the supervisor reads the threads' frames. If `fn` has joined such a thread, or waited only for such threads' jobs, for 2 s and with no timeout, the update fails with the remedy.
An independent check, run by a model, showed that a wait for the first of several futures can end by another, so that one is left alone.

**Not chosen.** Letting in every job that `fn` submits would show half a swap to a request that it happens to dispatch. Raising in the job would let the update succeed if nobody read that error.

**Cost.** The session is replaced, as after any failed update. A wait on a queue, for a job that has not begun, or for `run_in_executor`, names no thread, and [still lasts](requests-outside-a-block.md) for `patience_s`.

**Tests.** `test_an_update_that_waits_for_a_thread_which_it_keeps_out_is_refused` and `test_an_update_may_wait_for_its_own_job_while_it_keeps_a_request_of_that_pool_out`.
