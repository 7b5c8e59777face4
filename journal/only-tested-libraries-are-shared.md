# Only tested libraries are imported before the fork

## The problem

0.6.0 imported every `preload` in a template, and then tried to undo what a fork does to it: generators, descriptors, locks, temporary files, threads and
rank variables each had a file of repairs, about 1,000 lines in all. The entries named `preload-*.md` record one hole after another, and two could not be closed:
native code overwrote another worker's temporary file, and a native `flock` excluded nobody. Since nothing could say what a module had read, no such
template was reused, and every restart imported PyTorch again.

## The rule

A template imports NumPy, PyTorch and transformers, and the submodules that the user names, and is cached. Each worker imports the rest.

Only names that *lead* `preload` are shared. `["settings", "transformers"]` may set `HF_HOME` in the first, and hoisting the second would silently ignore that.

## Where a worker imports

| Option | Verdict |
|---|---|
| Before it joins | Not built. The join has its own 60 s limit, there is no route for a traceback, and the patches that tie threads to streams come later. |
| **In the generation's first command** | Chosen. It is then an import like any in a command, with output, heartbeats and errors. It takes a command number. |

The first version waited with `sync`, and a test found that the error reached `on_error` as well as the caller. A `fetch` claims it.

A drain used to try new hosts by preparing a template there, which now proves nothing about a user's module. It starts a small session in the reserved slots instead.

## What the libraries read and leave

Found with an audit hook and wrappers on `os`, for torch 2.13 and the transformers of the conformance environment, with Qwen2's module.

| Finding | Answer |
|---|---|
| 427 environment variables, and no rank variable | The variables are in the key. Reading a rank's stops the sharing. |
| The directory: `torch._dynamo.config`, `torch._inductor.config`, transformers' `auto_docstring` | It is in the key, and each claim checks where it leads. |
| About 75 modules that are looked for and missing, such as `wandb` and `scipy` | Each search is noted, and each claim repeats those that loaded nothing. |
| Distributions' metadata, transformers' listing of its folders, and mapped libraries | In the snapshot |
| Unseeded generators: PyTorch's, NumPy's, and three of SymPy's | Reseeded. A conformance test searches the heap for others. It found the third, which I had missed. |
| OpenBLAS's threads, which it stops at a fork. No open descriptor. | Any other thread or descriptor stops the sharing. |
| transformers' random `SESSION_ID` for telemetry; whether accelerate's default configuration file exists, for its command line | Left shared. Neither affects a result. |

The audit covers one installation, and transformers imports whatever else is installed. So sharing is only ever an optimization: at any doubt the template exits, and
workers import the library themselves. That includes any code from outside `site-packages`, such as a user's `regex.py`, which is stopped before it runs. Merely finding such a
module stops nothing, since many projects have a folder named `wandb` or `datasets`. A failed import takes the same route, so every error comes from a worker.

## Caching alone missed the target

I expected 0.2 s from a kill to the next step, as a trial had measured for `restart()`. It took 1.5 s. With 8 workers, on a busy machine:

| Part | Seconds |
|---|---|
| Seeing the death | 0.015 |
| Survivors' exit | 1.10 |
| The new generation, of which checking the template is 0.02 | 0.13 to 0.16 |
| Building a tiny model, and one step | 0.07 to 0.13 |

Idle survivors spent their whole second tearing down 2,400 inherited modules, and were killed halfway through. Nothing that they had made needed it.
Starting the next generation meanwhile would let old and new workers meet on a lock or a port. So after a fault, and only then, a worker leaves the template's libraries standing.
The survivors' exit, at loads between 15 and 55 on 32 cores:

| Change, each on top of the last | Seconds |
|---|---|
| The libraries alone no longer call for a teardown | 0.46 to 0.51 |
| C's exit stops short of the handlers that it inherited, which took 0.22 s in libtorch | 0.31 to 0.34, and 0.14 to 0.18 in a later run |
| A teardown that the worker's own objects call for leaves inherited ones frozen. A process group did, through pybind11's weak references. | 0.39, from 1.11 |

Those weak references now count as harmless too. Exit handlers, the worker's own C handlers, flushes and finalizers still run. What this gives up after a fault is the destructor of
a shared library's native object in a global, and the finalizer of an object that only a library's inner structures hold.

## The result

`benchmarks/restart.py` on an idle machine with 32 cores, in three alternating runs. Seconds from the kill to the next step, on 8 workers:

| Survivors | 0.6.0 | Now | Target |
|---|---|---|---|
| Idle, or in a short step | 6.20, 6.05, 5.60 | 0.38, 0.49, 0.40 | 0.5 |
| One in a long command | 5.73, 5.70, 5.74 | 1.29, 1.22, 1.28 | 1.5 |

## An independent check, run by a model

**A deploy during a start mixed versions.** One atomic switch of a `current` link, at a random moment of a start with three workers, left half of each version or differing ranks
in 6 to 10 of 20 starts, and in none of 20 on 0.6.0. Its template compared files' times and started again, and that test had been kept only for shared libraries.

Each worker now notes a digest of every module's file just before it imports it, and compares once all ranks have finished. A difference repeats the start, and none of 20 was then mixed.
0.6.0's comparison with the clock would miss a link that is switched to older files. Contents count, and not times, because a module that every rank generates again is no upgrade.
A module that is imported later, or a data file, can still be of another version. Only `py_modules` prevents that.

| Also tried | Result |
|---|---|
| Another session's `env`, a package that is installed or removed later, a directory that is made anew, thread counts | Nothing stale or shared |
| 13 ways to hold a compressed file or a temporary folder through a fault | Five lose the file's end in plain Python too. One more is lost only since the teardown is skipped: the private `torch._C.PyTorchFileWriter` in a global. |
| A survivor that needs a teardown, among three workers, on a busy machine | From the kill to a new session 0.27 to 0.32 s with a `GzipFile`, and 0.43 to 0.44 s with its own extension module, against 0.26 to 0.32 s |
| Two sessions in one directory, with different distributions on their paths, that start in turn | Each start imports PyTorch again, in 3.0 to 3.6 s, as every start of 0.6.0 did. Left. |
| A preload that asserts its `WORLD_SIZE`, in a drain that needs a restart | The trial fails and the service goes on. Listed as a known issue, since a false size would break a preload that makes a process group. |
