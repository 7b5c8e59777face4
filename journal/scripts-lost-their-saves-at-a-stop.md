# Scripts lost their saves at a stop

**Found by.** An independent check of the clients, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| SIGTERM to every process of a job, or the store's death, killed the ranks 1.5 s into a save. | The relay and the store died of that signal, and the agent gave workers a second. The command did not wait for a host whose store or agent was lost. | The relay, the store and the command's own agent outlive it. Any other agent waits for its scripts. The command waits for each host whose relay still reports. |
| Ranks sent their parts to rank 0 and exited with 143. Its `recv` failed. | Any status but 0 ended the generation at once. | After a request to stop, a rank that has sent messages stays, as a successful one does. |
| A trainer that a rank had started got no SIGTERM. | Only the rank's process was signalled. | [It gets one later.](a-scripts-child-was-killed-unwarned.md) |
| Bytes and partial lines of output were lost as SIGTERM killed a rank. | Output was buffered by line. | Each write is flushed. |

**Not chosen.** Signalling all descendants, as torchrun does, would kill the data loaders of a script that saves after its step. A raw file for output, as `python -u` has, loses the rest of a short write.

**What failed.** The first fix signalled each child program that had a handler. A later independent check, run by a model, showed that this killed the `xz` through which a save went, since such tools catch a signal only to clean up.
It also gave two signals to the trainer of a script that passed its own on. So it was undone. That check found two more faults, both mended. A stop of the whole job reached each script twice, so a relay that has just had SIGTERM itself now passes none on.
And the new output had no `mode`, and like the old one was not `sys.__stdout__`, so wrapping its buffer anew closed it.

**Cost.** An agent with scripts may take 30 s to stop. A `print` makes two system calls in place of one. After a lost host, a restart comes up to a second later.

**Tests.** tests/host/test_stopping_scripts.py.
