# Communication belongs to a running command

**Problem.** A collective is paired by the number of the command that its stream is in, whoever calls it. So a thread, job or task that outlived its command could add its 100 into the
next step's sum. Marks for what a failed command left, and a bar on a failed `async def` command's tasks, closed some cases. Five wrong answers stayed in the README, because a late
job makes the very same calls as a lasting thread that serves later steps.

**Rule.** Only the program knows which it is, so it must say. Each command has a permit in a context variable, which names its stream and expires with it. A lasting thread gets one by `copy_context()`.
This replaces the marks, the bar, and the two records of which stream a thread or task works for.

- A refusal ends the generation, since an error would only kill the thread and leave its command waiting. What a failed command left gets a plain error, so that a bad request ends nothing.
- With several streams a thread's inherited permit is refused. Its command may still be running while the thread does another stream's work.

## A thread that is inside a call when its command ends

| Option | Verdict |
|---|---|
| Check only at the public call | The thread can pass, lose the GIL, and get the next command's tag, or let that command's `send` overtake it while it pickles. |
| Check only where the tag is made | Right for one round. A collective of two rounds is cut in half, and messages have no such place. |
| End the generation | Sound, but a bad request that leaves a job in a call would stop a service. |
| Wait for every call | A `recv` may need a command that the controller issues only after this one has ended. |
| **Wait, unless the call is a message that already waits for its peer** | Chosen. Such a message has its place on the link, as an `irecv` does. |

These were reasoned through, and only the last was built. The caller lists itself and then reads the permit; the command expires the permit and then reads the list. The command's own thread skips
all that. `runner.c` still compares the permit with the number that goes into the tag, for any path that misses the public wrapper.

## What went wrong on the way

- A further stream's thread is started through the wrapped `Thread.start` too, so its commands' permits passed for inherited, and their pool jobs were refused.
- Autograd runs a CPU pass on the caller's thread, until 60 are nested. Its own thread has no Python context, but torch stores the caller's, which is now used. A pass that is nested
  in that one stores an empty context, and its collectives are refused.

## Cost

CPU time on one worker, in ns, alternating with 0.6.0 on a machine whose 32 cores were overloaded. Each figure is the best batch of one run.

| | 0.6.0 | With permits |
|---|---|---|
| A small command, with a new permit each time | 589, 448, 451, 489 | 751, 721, 658, 694 |
| The same, renewing a permit that nobody kept | 406, 413, 430, 430 | 491, 502, 519, 470 |
| A sum of 4 floats in a world of one, in those last runs | 1139, 1149, 1147, 1215 | 1259, 1247, 2136, 1607 |

I had guessed 70 ns for `ContextVar.set`. The first row shows about 200. So a command renews the last permit if every object on the way from the thread's context to it has one
reference, which proves that no copy can reach it. Otherwise it makes a new one. The sum is noisy: in the first row's runs it took 1846 to 2131 in 0.6.0, and 1240 to 2079 with permits.

## What the rule does not replace

I expected it to remove most of the monitor's reasoning about other threads. It does not, since a reporter that hides a hang and a thread that does the command's work can both
come from the running command, and then have the same permit.

| Switched off | Healthy programs that then ended with `WorkerStuck` |
|---|---|
| `_health/rounds.py` | All 4 tests of a thread that passes values on, or deals them out |
| `_compat/multiprocessing_pools.py` | A command that waits in `ThreadPool.apply` |

So those stay, and with them `thread_waits.py` and the wait graph's waits that are aside.

**A bad request that raced its own job at first ended the generation.** With `gather(to_thread(allreduce), reject())` on 4 workers, the job enters its sum on some ranks and is refused on the others, which is
a skipped collective. Sessions survived 2, 2, 2 and 4 such requests in 0.6.0, and 1 in each of four runs with permits. No sum was wrong. The next section mends it.

**Tests.** tests/collectives/test_left_running.py, tests/commands/test_async_failures.py and conformance/test_backend_threads.py. Without the wait for guests, four of them fail. In two of those
a collective of two rounds was broken off at its second.

## A failed command lets its jobs finish

An independent check, run by a model, found that race to be the usual outcome. It tried nine forms of a step that fails on every rank beside its own summing job: `gather`, `TaskGroup`, `wait_for`, both
pools and a streaming thread. Eight ended a session of 4 workers within three bad requests. Random steps on one or two streams, a quarter of them bad, ended 38 sessions of 40.

The moment of a failure differs between ranks, so it cuts their jobs at different calls. But they agree on a job's end, and on a long gap between its calls. So the permit now lasts until one of those.
That permits nothing new: it is as if the command had waited before it raised.

| Option | Outcome |
|---|---|
| Abandon the collective | Not built. The rank that skipped it would have to hear of it before its next one, at every failure. |
| Wait for every job | Not built. A lasting job would hang the command. |
| Wait until the jobs end or are quiet for 250 polls, and half the stall limit at most | 40 of 40 random sessions lived, and seven forms survived all of 20 requests. But the one form that had survived now ended: a `TaskGroup` that fails at once had cancelled the job on the ranks whose thread had not woken yet. |
| **Also let a free thread always win against `cancel`** | All nine forms survived, as did 40 of 40 random sessions, and 15 of 15 between hosts with TLS, against 2 before. |

A bad request beside a long job that never communicates went from 1.6 ms to 291. So a worker whose jobs have never communicated waits only 10 polls, and that request takes 13 ms.
Ranks can still disagree if a gap is about as long as the wait, if the job outlasts the limit, or if a cancellation leaves them with different jobs. That is a skipped collective, and never a wrong sum.

**A stream that had run nothing barred threads.** `model = session.call(load)` followed by `session.stream()` ended the generation if the load used a thread. A stream now counts from its first call, since until
then it cannot have handed anybody work.

**Left as they are.**

- A running command, or its job, that sums the items of a queue which two streams fill gave 201 and 102, for 3 and 300. Each sum is that command's own, of what it passed, so it is the program's race. The manual now says so.
- A thread that a failed command left dies of its refusal, and a later command that waits for it waits for `command_timeout_s`. Nothing tells it from a thread that nobody needs.

DDP, PowerSGD, FSDP, activation checkpointing, tensor parallelism, pipelining and DataLoader workers gave the same sums of weights as a script, on one stream, on two, and through `to_thread`. So did `async_save` in sessions.
In a script, a save on the default group beside FSDP fails, as it does in 0.6.0 and under torchrun.

**Tests.** tests/collectives/test_bad_requests.py.
