# Trying to break the proofs

An independent check, run by a model that wrote none of them, went through each line of the README's "What no runtime can see". It asked three things. Is the right twin an ordinary program? Does the runtime have a sign that tells the two apart? Does the line, or its test, claim more than the proof?
A verdict comes from reading, unless it gives a result.

## Verdicts

| The line | Verdict |
|---|---|
| A failed step keeps its changes | **Holds.** A bad request that one rank has already counted is daily work. To refuse only if `.grad` has changed would stop a trainer that skips a bad microbatch. |
| A call fails alike, at different points | **Holds, but the proof covered only one line of a loop.** The tracebacks do show different lines. That has a twin too: rank 0 checks a request, broadcasts its verdict and raises, and the others raise on another line. Beside a second stream that session lives, as it should, and sums to 101 if rank 0 has set `n` first. |
| A swap between bare calls; a shared tag | **Holds.** Refusing every `Ref` from before a swap would refuse the model's own. A sender that prepares in an earlier command is ordinary. |
| An update beside a thread that had no block | **Holds.** The test's program could be refused, since no block is open at its calls. But the chat server makes such calls, and is right. |
| Another stream's write | **Holds.** |
| A swap leaves the rest to a thread | **Held in part, and the rest is fixed:** [a pool's jobs](#a-pools-jobs). It holds for a queue or a `Thread`. |
| A damaged checkpoint with no digest | **Held in part, and one more part is fixed:** [convolutions](#convolutions). It holds for whole tensors, vectors, sparse values and damage other than zeros. |
| A rule that fits the shapes | **Holds.** Both layouts are in use, and the files do not have `forward`. |
| Reordered scales | **Holds.** The twin is every plain MXFP4 file. |
| 0.7.0's unnamed markers | **Holds.** The twin, a default that an option chooses, is rare. But the only alternatives are a guess, or locking a stored value away. |
| A renewal with no live address | **Holds.** The twin is any program that has exited, and the program is told. |
| A handler beside the program's own write | **Holds.** |
| Data files, native code and fallbacks | **Holds for ranks.** A polled file and a module built on demand are ordinary. It does not cover [a supervisor's later sessions](#what-an-update-reads). `runpy.run_path` could be seen, and is excused only as data. |
| A fork's signal | **Holds.** The twin is any data loader that forks. That a parent only waits is no proof, since it may have trained since the fork. |
| A lost host's last output | **Holds.** No packet has left. |
| A survivor's exit handlers | **Holds.** Running them was tried, and tore saves. |

## A pool's jobs

The proof is about an older thread that reads a queue. Its test called `pool.submit` inside the block, which Oarlock can see, and `run_in_executor` was already refused for just that.
The likeliest wrong program was not in the test at all: `pool.map(load_layer, layers)` in an update, with nobody reading the results. A layer that failed to load raised nowhere, and the update succeeded.

A `ThreadPoolExecutor`'s job now counts as a task of the block or update that submits it. The objection to wrapping `Thread.start`, that libraries start lasting threads, does not apply: a pool's threads may last, and only its job must end.
The expected failure now uses a queue, as the proof does.

**Cost.** A block may no longer leave a job running, even one that only logs. Six tests had started another client's request in that way, and now hand it over with an empty context. A `ProcessPoolExecutor`, other pools, and a job's own jobs are not seen.

## Convolutions

[The check for short gaps](short-gaps-and-convolutions.md) took a tensor's last axis for its row, and a convolution's is too short to have an inside. Its own figures showed that ResNet-50 passed with most gaps, although no good model has them.
A row now takes in earlier axes until it has 64 bytes. Of 100 gaps of 64 KiB in ResNet-50, 98 are refused, against 9. The good file loads, and so do pruned filters, which end with a row.

## What an update reads

An RL loop calls `update(load, weights)`, and goes on training that array. After a failover, the new session had weights that no live one had served.

| Option | Outcome |
|---|---|
| Hash the arguments, and refuse a later run if they have changed | Not built. That loop is ordinary, and would lose every recovery until its next update. |
| Copy once | Not built. `fn` may write to its argument, as with `weights.pop(name)`, or keep it for a later update to write to. |
| Copy only arrays and plain containers | Not built. It permits for a dataclass or a module. |
| **A deep copy at the call, and another for each run** | Chosen. What cannot be copied is refused before anything begins. |

`update_async` copies on the loop. A copy on a thread could let two updates change places.
An update with 256 MiB took 0.4 to 2.4 s, against 0.05 to 0.9 s through a closure, in three runs each on busy cores. One of the two copies falls in each replica's pause. A `Saved` or a path costs nothing.

**A surprise.** The chat server compares its checkpoints by identity, so that class now gives itself as its copy. A bare `object()` stays itself for the same reason.

**That left a gap.** An array in a closure or a global is not copied, and a file that `set_up` reads itself is not pinned: with `np.load`, one fault changed the weights from 1 to 100.
Copying what a function can reach would copy its counters and its whole trainer. [Pinning the arrays that a run sends](pinned-arrays.md) was then built, and taken out again.

## Two caveats that had no line

| The wrong program | Its right twin |
|---|---|
| `base`, then `adapter`, which reads the base, then `base` again. A later session merges the adapter into other weights. So it is with a key on an update that only adds to the last. | The adapter reads nothing, and each `base` sets all. What a command reads on a worker is not seen. To keep every update that another key has followed would refuse a service that alternates two keys, at its 101st update. |
| A command inside `use()` changes the model, and a switch undoes that. | It fills the request's cache, which must not be repeated. |

A second check, by a model that wrote neither proof, tried to break both by reading.

| The line | Verdict |
|---|---|
| An update builds on another key | **Holds, but the proof skipped two options.** The controller does see which refs a command takes, but an adapter's warm-up takes the base's too. And keeping only the one `base` that the kept `adapter` followed is bounded, and would pass the test. But every right program with two keys would then load an old base at each recovery, and would lose its recovery once a deploy had removed that base's files. |
| A request changes the model | **Holds.** Three signs were considered. Hashing what workers hold, or making it read-only, meets a cache in the model's own object. A load or a restore inside `use()` is how a trainer resumes. A new attribute on what `set_up` returned may be an adapter that is loaded on demand, which the next session loads again. |

Two more were left as they are, since the program breaks a stated contract. An `irecv` that is read without its `wait()` may be unfilled. A saved marker whose name the program has since removed arrives as a new object, as with `pickle`.
