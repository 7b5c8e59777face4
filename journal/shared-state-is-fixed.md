# Shared state is fixed once streams overlap

**Problem.** A call that names a script's class brings its changes, and a fresh copy of each mutable variable that its methods read. A fresh copy could land between a step's stages, and undo what the workers had written: the step answered 101.
With several streams, 0.8.0 [ran each change alone](shared-state-changes-between-commands.md). That took a wait for other streams, a guess at which commands were loops, turns among streams, and a spare copy for each withdrawal.
Six of its listed hangs and endings, and part of a seventh, came from those.

**Decision.** From a session's second stream or first depth, such a call raises `Refused`. With one stream, a change waits for a half-issued step as a bare call does, and a step may bring one only in its first call. A fresh copy counts.
The source lost about 400 lines. This builds on a trial by a model. No example changes a class, but about 45 tests did so beside a stream or a depth.

## Options

These were weighed on paper.

| Option | Outcome |
|---|---|
| Keep running changes alone, and count a fresh copy against a step | It closes the wrong answer, and leaves the hangs. |
| Send a mutable variable once, and never again | The controller's later change would be ignored without a word. |
| Fix state from the first `step()` too | Steps are now the remedy for most refusals. A script whose methods read a dict, or a notebook that edits a class, would have lost one by taking the other. Nothing overlaps there, so nothing needs it. |
| Fix `sys.path` too, as the trial did | A library that extends the path as it is imported, or a module that is loaded from a file, would have every later call refused, with no way back. |
| **Refuse changes to classes and to the directory, and let each stream carry the path** | Chosen. No entry ever leaves a worker's path, and ranks are already held to one version of each module. |

## What the trial missed

- A coroutine's call is first tried on its loop, and then again on a thread. The second attempt looked like a second copy. Such a call now goes to the thread at once.
- Workers try again to load a change that failed, whenever a call names its class. That could succeed under another stream's command. So such a call first waits for the change, and is refused if that failed.
- A new stream waited for all the first one's commands, and so could not stop its loop. It waits only for the last change.
- A directory that is renamed or deleted is still the workers' own, so that refuses nothing.

## Cost

A class that the controller has altered stays refused until a restart, since its versions are counted and not compared. A read-only dict counts as mutable, since nothing shows that workers only read it.
With one stream, an `aio` call that a swap has overtaken is now refused even if its mutable variable is unchanged. Nothing was timed.
