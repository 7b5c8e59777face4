# Workers read each other's answers from a preloaded module's pipe

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** A module talked to a helper program through pipes. After a restart, each question got the answer to the one
before.

**Cause.** Only sockets were closed in workers.

**Fix.** A pipe that another process may write to, or that has unread data, is refused. One that leads back to the process itself
is made anew in each worker.

**Test.** `tests/host/test_preload.py`: `test_what_workers_would_mix_up_is_refused_with_the_remedy` and
`test_each_worker_has_its_own_copy_of_a_pipe_that_leads_back_to_it`.

**Other attempts and costs.** Hanging the pipe up, as for sockets, was not built: a reader would take that for an empty answer.
