# Healthy work that still ends

**Found by.** An independent review of the manual's caveats, run by a model. All are open. These are reasons, and nothing was built.

| What | Why it was left | Test |
|---|---|---|
| A thread that communicates after its command ends the generation. | Letting it in [paired the wrong sums](communication-belongs-to-a-command.md). Raising only in that thread would hang whoever waits for it. | `test_a_session_outlives_a_thread_that_sums_after_its_command` |
| So does a pass that begins on autograd's own thread. | It takes over 60 nested passes, and a fix would wrap every `backward`. | `test_a_pass_that_begins_on_autograds_own_thread_may_sum` |
| On Kubernetes a worker's lack of memory kills its agent. | The kubelet has the kernel kill the container's whole cgroup, and an unprivileged pod cannot make another. `ulimit -v` counts mapped shards, and a poll of memory would be slower than one large allocation. | `test_a_worker_is_outside_the_cgroup_that_dies_with_its_agent`, which shows only the shared cgroup. No cluster was used. |

A command that waits for a failed command's refused thread was left too. It could be timed from the refusal, but a lasting loop that waits for a daemon's next request looks the same, so one bad request could end a healthy session.
