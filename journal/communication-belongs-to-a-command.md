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
