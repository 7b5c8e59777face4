# The history check

The promises are about what happens when processes and links fail halfway. Tests written beside the code share its
blind spots, so `chaos/` was written from the docs alone, and drives only the public API. The one exception is the
way to damage a kept shard, which `docs/shards.md` gives.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to stand on links | A proxy before each agent's port; network namespaces; redirecting `connect` | Redirecting, from `sitecustomize`. A fixed proxy misses the store's port and cannot tell who dialled, so it cannot cut off one host. Namespaces need privileges that containers often lack, and cannot stop at a chosen byte. Only this one was built. |
| How to choose a moment | Hooks in the runtime; sleeping; holding a process still from outside | Holding it: in `connect`, in a profile callback, or in the proxy, until the fault has struck. Native code has no such places, so a kernel timer or a missing page strikes there. |
| How to check the store | A general search for a linearization; tests for distinct values | Distinct values and adds of 1, which take n log n and name the offending requests. The price: `compare_set`, `append` and `delete` are left to the store's own simulation. |
| How to know a sum | Integers that add exactly in any order; the promised fold | The promised fold of inexact values, since the bits are a promise. Arrays repeat every 251 elements, so the reference for 64 workers is cheap. |
| Where workers record | In memory, returned at the end; a file | A file, one `write` an event, which survives SIGKILL. Consecutive command numbers are run-length coded, or a soak would write two billion lines. |

## What it found

- **The controller crashed in the garbage collector after a failed push,** in 17 of 200 runs. A `PickleBuffer` held an
  export of a `memoryview`, the error's traceback put both in a cycle, and CPython 3.11 crashes when it collects
  that. It struck during the *next* generation, so tests that stopped at the error never saw it. Parcels no longer
  wrap memoryviews, and it has not recurred in over 2,000 runs.
- **`session.call` was accepted after `session.store` had raised the ending,** in about 1 run of 200. The store
  client heard first, on its own connection. Its news now ends the session before it is raised.
- **Workers behind a frozen relay name that relay,** even if another fault came first. They have no other source of
  the cause, so the docs, which promised one cause to all, were corrected.
- **`"auto"` folded in flat rank order** while the docs promised islands, until the shared-memory path landed. Exact
  integer inputs would have hidden it.

## Do the faults bite?

Planted bugs show that each check can fail. To show that the faults reach the mechanisms, each of four defences was
removed from a copy of the runtime, and the matching seeds among the first 300 were run:

| Removed | Fault | Runs that failed | Check |
|---|---|---|---|
| The store's saved reply | `flaky` | 11 of 11 | `store` |
| The hash of a kept shard | `rot` | 10 of 11 | `arrays` |
| The checksum in shared memory | `scribble` | 8 of 13 | `reductions` |
| The checksum of a frame's payload | `corrupt` | 6 of 17 | `arrays` |

## Wrong guesses

- The first version did not look at the controller's exit status, and so saw the crash above in 1 run of 200, not 17.
- A third of the runs with two faults struck only one, because the first ended the generation within milliseconds. Most
  second faults now strike in the same instant as the first.
- A missing page kills a worker only where it copies the array itself. Where the kernel does, the write fails with
  `EFAULT` and the ending is `LinkFailed`, half a second later. These runs have their own row in the report.
- The 10 s bound first ran from the fault whatever else happened. But a stuck worker or a silent link shows only once
  somebody waits, and a second fault, such as a pause, can put that off. Since 72fb4f3 the length of such a fault
  does not count. That commit also lets workers name their own frozen relay, so it relaxed two checks.
- The traffic first drew from 509 groups, and each keeps its buffers until the generation ends. Since 7527be7 it
  reuses a few, so a soak says nothing about programs that keep making new groups.
- Placement may pass over a host that is slow to answer and take the spare, so a fault once froze an idle agent.
  Faults now follow the hosts that the session really has.
