# Where scripts still differ from torchrun

**Found by.** Independent checks of PyTorch and of the clients, run by models. All are open, and none of these options was built.

| How it shows | Cause | Why it is left | Test |
|---|---|---|---|
| A client of `MASTER_PORT` times out. | Process groups use the session's store. | [A listener](calls-that-gloo-allows.md#still-open) would have no secret, and would take the port from 0.7.0's scripts that start their own. | `test_a_script_that_runs_under_torchrun` |
| Two of 16 or more groups share an order. | [Each takes a spare stream](a-stream-for-each-process-group.md), and there are 15. | That number sizes every session's status table and shared memory, and a larger one only moves the limit. Refusing the 16th would stop the scripts that use their groups in one order. | The same |
| Callbacks on each other's groups end the job. | A collective waits for its group's earlier callbacks. | Without that wait, [ranks could pair the wrong sums](callbacks-on-each-others-groups.md). | The same |
| An `irecv` that is read with no `wait()` is unfilled. | A message and a later collective do not share a connection, as gloo's do. | A collective cannot wait for posted receives, since their sends may follow it. Torch requires the `wait()`. | The same |
| A daemon's sum with a finished rank ends the job. | A collective cannot be broken off alone. | [The group's links and memory would be out of step.](a-daemons-sum-ended-the-final-save.md#what-is-left) | `test_a_daemon_threads_sum_with_a_finished_rank_fails_only_that_thread` |
| A mapped file's `flock` outlives its script. | [The process stays](a-finished-script-kept-its-locks.md), and the mapping keeps the open file. | Unmapping could crash a native thread that still reads it. Unlocking would take the lock from a child that shares it. | `test_a_finished_script_keeps_no_lock_of_a_mapped_file` |
| A rank that hangs outside the runtime is reported after 30 minutes. | A script never says that it is busy. | A sleep, a download and a compilation look alike, and 7 s would end healthy scripts. [Hangs that can be known](hangs-of-scripts-that-can-be-known.md) are reported in time. | `test_a_script_that_hangs_is_reported_within_the_promise` |
| A gloo group's unused results are never freed, as under torchrun. | Torch keeps each operation until its wait. | [Only a wait removes one](a-lazy-result-was-sent-unfinished.md), and that may block. | `test_a_gloo_groups_unused_results_are_freed` |

**No difference.** A pipeline's schedule keeps the gradients of a failed step's earlier microbatches. So it did in one plain process with gloo. They may also be those of earlier steps that the program is accumulating, so only the program can clear them.
