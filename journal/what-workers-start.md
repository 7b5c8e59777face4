# What workers start is awaited, or reported

## A writer was killed, and nothing said so

**Problem.** An independent check of the manual's caveats, run by a model, had a command start `sleep 4; touch uploaded`. `close` returned, and the file never came.
A job of `oarlock run` did the same to a program that needed 36 s, and exited with 0. Both broke "a `close` that returns has lost nothing".

**Rule.** A process that a worker has started is like a thread that is not a daemon. The end waits for it within its time, and fails if it has to kill it.

| Option | Outcome |
|---|---|
| Leave them running, as Python and torchrun do | Nothing may outlive a generation, since its slots are given away. |
| Fail only for those that have a file open for writing | A guess that permits: `sleep 4; touch` has none, nor has an upload. |
| Kill at once, and raise | `multiprocessing`'s helpers end only just after their parent, so ordinary work would be refused. |
| **Wait, then kill and raise** | Built. A close that leaves nothing costs one look at the relay's children. |

The relay names what is still running on the output's link, before the last worker's exit code. So the controller has the names even if it gives up first.
It looks anew each time. The old list was made once, and would have missed a shell that hands its work on and exits. A job that fails in this way is not restarted, since its scripts succeeded.

**Cost.** A program that leaves a server running waits 7 s in `close`, and gets an error. The error names the server and the remedy. After a fault and at `restart()`, nothing waits.

## A trainer got its signal up to 29 s late

**Problem.** [The old rule](a-scripts-child-was-killed-unwarned.md) spared every program until its ranks had gone, because a trainer cannot be told from the compressor that a save needs. That entry's proof holds for two programs that look alike.
But it chose against torchrun, so a script that was right under torchrun lost its save, to spare one that is wrong there.

**Rule.** A program with a handler gets the signal with its rank. Two kinds are still spared until last: one that has left the process group, as under torchrun, and one that reads a pipe, as a compressor does. That came from a trial, which left the rest of this table.

| Case | What was done |
|---|---|
| A frozen rank | The command ended the job once the other ranks had exited. The relay now names running programs from the ending on, and the command waits for them. |
| A lost relay | The agent signals trainers, unless the relay had said that it did. Agent and template wait for them. A rank could not do it: it may have died, or keep its GIL. |
| A fork, or a child of `multiprocessing` | It gets the signal if it has set a handler itself. It shows that by catching a real-time signal, which the relay reads in `/proc`. A spawned child learns to from the `_config` that it unpickles after importing the script. |
| A signal while a successful job waits for its programs | It is passed on by the same rule. |

**Not chosen.** A copy whose parent has no handler must have set its own, which needs no sign. But a parent that ignores the signal while it saves would then have its pool's old state written over that save.

**A mistake.** The ranks' own input is often a pipe, and it was looked up at the stop. With the ranks gone, a trainer that shared it passed for a compressor. It is now noted while they live.

**Cost.** A rank that passes the signal on now gives its trainer two, and an `xz file` that is running at the stop is ended. Both are as under torchrun.
A trainer that reads a pipe is still signalled late, and not at all without a relay. The forks of a program that a script has started get none, since Oarlock runs no code there that could show whose handler they have.

## What no runtime can see

A script sets a handler that saves `state`, and forks. In one program the fork goes on to train, and in another the parent does, while the fork loads data. Both processes run in both, and have the same handler.
Signalling the fork is the only way to get the first one's save. It also writes the second one's old state over its good save. Only the meaning of the processes' memory differs.
torchrun signals the whole process group, and so gives the second program a wrong checkpoint. Oarlock gives the first none, and a status that says that it was stopped.

A program that reads a pipe and catches SIGTERM may likewise be a trainer that needs the signal, or `xz`, which catches it only to give up the save. The earlier entry's two tests still need opposite things of it.

**Tests.** tests/host/test_leftovers.py, tests/host/test_stopping_scripts.py and `test_a_job_fails_if_it_kills_a_program_and_is_not_run_again`.
