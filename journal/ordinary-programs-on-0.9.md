# Ordinary programs on 0.9.0

**Problem.** 0.9.0 refuses more, and ordinary work must not be among that. So small programs with common libraries ran on it, and some of those that failed ran on 0.8.0 too.
All were on one crowded machine, under Python 3.11, with one to three local workers. No wrong answer was seen.

## Regressions that were fixed

All but the last need a second stream or a depth, which [fix a script's classes](shared-state-is-fixed.md). No example had shown them, since none defines such a class in its script.

| Program | Cause | Fix |
|---|---|---|
| A pydantic model with an enum field, an attrs class, `once_differentiable` | The library puts its own closure in the class, and its cells or globals counted as mutable variables. The second call was refused. | Such functions use the receiver's library, as the standard library's do. What they capture is part of the class. |
| `request.size = 2` on a pydantic model, on the controller | Pydantic keeps a table of setters in the class. The class stayed refused for the generation. | An empty table travels. |
| `inspect.signature` of a model | The result is cached in the class. | Each process works out its own. |
| The controller's first object of a `PreTrainedModel` subclass that had been sent | transformers caches in the class what it has read in the source. | It is asked before the class first travels. |
| A method under `@torch.autocast`, or one that reads a type alias | Neither was known to be a constant. | Both are. |
| Saving the parameters of a `fully_shard` model after a backward pass | Gradients now travel, and FSDP's are DTensors with an offset. PyTorch knows a wrapper by its null address, so it tried to pickle a storage that is not there. | Such a wrapper gets the recipe that PyTorch gives the others. |

The first attempt for attrs sent the closure's globals once, with the class. One of them is a cache of the library's, so the first assignment still changed the class.
Leaving transformers' cached values behind was weighed and dropped: a worker cannot read the script's source, so it would answer otherwise than the controller.
Objects of such pydantic and attrs classes that 0.8.0 had saved were restored, used, fetched and saved again.

## Left as known issues

- PyTorch wraps an optimizer class's `step` at its first object. Doing so early for every class that travels would wrap base classes too, and run their hooks twice.
- A script that ends with `os._exit(0)` beside an idle pool fails its job after 30 s. Nothing tells that pool from one that is writing. A `DataLoader`'s workers leave by themselves, after about 5 s.
- A command's own mutable global counts as the class's if it names an `nn.Module`. That was listed already.

## Refused by design

- Beside a depth, a method that reads a global list, parsed options or a `functools.partial`, or has a default such as `{}`. This is the refusal that most scripts are likely to meet.
- A swap in which two jobs of one `gather` or `pool.map` fail, though the program catches the first error.
- As an update's argument: a `Ref`, a module, a generator, a `memoryview`, or a computed tensor such as `weight.half()`.
- A parameter whose `.grad` no longer fits, as after `resize_token_embeddings`.

## What worked

| Area | Tried |
|---|---|
| Processes, in a session and under `oarlock run` | `Pool` by fork, spawn and forkserver, `Manager`, a daemon, shared memory, `ProcessPoolExecutor`, loky, scikit-learn, tokenizers, `cat` and `tee` on a pipe, a persistent `DataLoader` with both kinds of sharing, inductor's pool |
| Processes, through a supervisor's `replace` and `close` | Six of those |
| Blocks and updates | aiohttp with a refused address, httpx, anyio, fsspec, `snapshot_download`, `from_pretrained`, a logging queue, subprocesses, `to_thread`, `wait_for`, `TaskGroup`, `as_completed`, tqdm's and joblib's threads |
| An update's arguments | State dicts, modules, mapped arrays, inference tensors, paths, loggers and `Saved` handles |
| Tensors | DDP, accelerate, lazy modules, an optimizer in a gradient hook |
| Classes beside a depth | Dataclasses, named tuples, flags, generics, abstract classes, estimators, autograd functions, `no_grad`, `torch.compile` |
| Imports | `trust_remote_code` on one rank after another; lazy imports on three streams, while Python wrote bytecode into `site-packages` |
| Signals | 150 rounds of sums, gathers and receives in place, and DDP, under a 2 ms timer with a handler |
| A survivor's files | CSV, a log, gzip and an appended file |

No `close` raised. Side by side with 0.8.0, one took 0.66 s against 0.59 s after loky, 2.4 against 2.5 after scikit-learn, and 4.5 against 5.0 after inductor.
With PyTorch's `file_system` sharing it took 3.9 s against 2.0, presumably since `torch_shm_manager` outlasts its last client.
Fetching the parameters of the first FSDP after a step fails, as it did in 0.8.0, on a storage that it has freed.
