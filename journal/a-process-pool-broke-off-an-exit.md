# A process pool broke off a worker's wait for its threads

- **How it showed.** Once, on a loaded machine, `close` raised in `test_a_close_cancels_no_pool_job_that_a_task_awaits`, and the worker printed "Bad file descriptor".
- **Cause.** Python 3.11's `threading._shutdown` first runs `concurrent.futures.process._python_exit`, which writes to each pool's wake-up pipe without the pool's lock.
  A pool whose thread ends at that moment closes the pipe under the write. The error leaves `_shutdown` before it has joined any thread. Forcing that order gives the same
  message and error, in 0.6.0 too.
- **Fix.** `join_threads` first disables `close` on those pipes, which the process's end closes anyway. This needs no lock: a pool marks its pipe as closed before it
  closes it, so either the write is skipped or the pipe stays open. A review of the journal, run by a model, suspected that a pool which first starts during the exit was not covered. A test showed it, so `close` is now disabled on their class too.
- **Rejected, unbuilt.** Catching the error and waiting again would leave the write, which can reach another file that has got the descriptor's number. Taking the pool's lock
  could hang a forked child, which may have inherited it held.
- **Test.** `test_a_process_pool_that_ends_as_the_exit_wakes_it_costs_no_threads_work`.
