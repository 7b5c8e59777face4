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
- **Workers behind a frozen relay named that relay,** even if another fault came first. They now get the verdict on a
  connection of its own.
- **A survivable pause added its length to the time to detect another failure,** for 10.9 s in all. See below.
- **A stuck worker was timed from its waiters' last bytes,** and dialling a link counted as bytes. Seed 3135 took 8.9 s and
  looked like load. On 8 machines with `"tcp"` and a round trip of 20 ms it took 11.2 s, and 7.2 s once timed from entry.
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

Later checks were tried the same way. Reusing a pushed block while a view of it lived failed `arrays` in 3 of 4 runs. Removing
the TLS session from the proof of the secret, and the cap on kept entries, each failed its test.

## Checks that were loosened after they failed

Each was put back as it first stood, run on 61 seeds with the faults that it concerns, and judged against the promise and not the code.

| Change | Was the old check wrong? | Now |
|---|---|---|
| 72fb4f3 let workers name their own frozen relay. | No. They can still reach the store, so they owe the common cause. Seed 327 failed. | Restored, and the runtime is fixed. |
| 72fb4f3 left the whole of any passing fault out of the 10 s, if the other was a stuck or raising worker, or a link. | In part: see below. | Replaced by the time before anybody waits. |
| 72fb4f3 cut the CI sample to 3 workers and 2 MiB. | No. | Restored. |
| 7527be7 made the traffic reuse a few groups. | No. It hid memory that groups never gave back. | Restored, and the runtime is fixed. |

A worker is stuck only once it is waited for. If the only other worker is in `busy` for 8 s, ending the generation 2 s
later would be a false alarm. And in seed 904 a call outlived a pause of 4.6 s and then a worker that stuck afterwards, so it
took 12.2 s, though the error came 7.2 s after the worker stuck. So the old check was wrong to count every second. But its
replacement also excused a pause of the store, a relay or a third worker while others were waiting all along. Workers now
record when they enter each collective, and the proxy when it first holds bytes, so only the time before that is left out.

Seeds seldom draw such pairs, and then the order of the two is a race: of 34 picked from the first 5,000 seeds, 4 failed the old
check, and none failed a replay under the new one. So `--pairs` strikes 64 at the same instant. Under the exact rule, 7 of
them took 10.2 to 11.2 s, and 72fb4f3 would have passed them all.

Two rules were corrected at the same time:

- `cause` asked for no agreement after any fault on the store's host. It now asks for it after a short pause there, and
  when only the relay or agent is stopped, since the store still answers.
- `fencing` took a worker's lease to lapse 5 s after it stopped. But its relay renews the lease. In seed 11 the relay
  paused 2.8 s after the worker, which woke at 5.85 s to a lease that was good until 7.8 s, and to no verdict. The check now
  follows the relay and the store, and in return also counts a frozen relay as a lapse.

## Late second faults

A pause that starts with the first fault is over before the verdict is due, so `--pairs` could not test the claim that the times hold
whatever else stops meanwhile. Seeds strike at most 0.3 s apart, and widening that would have changed what each of them means. So `--late` and `--slow`
have seeds of their own. A full queue needed traffic of its own too: in the usual mix, a collective waits for the worker first.

Four excuses went, since the promises do not grant them:

| The checks left out | Now |
|---|---|
| All of a pause at either end of a silent link | It counts. Pairs 48 and 60 then took 11.1 s. |
| All of a process's own pause, however long before the error | Only if the error follows its waking within 1 s. |
| All of any survivable fault, from the length of a call | With a fatal fault, only the part before anybody waited. |
| The time before a second fault, if the first was a silent link that might have been retried | The clock starts at the link, if that ended the generation. A later fault never restarts it. |

The first runs, from d1d6bb4 to a38e8a4, about ten at once on ten shared cores:

| Cases | Broke the promises | Why |
|---|---|---|
| 316 late pairs | 20, of which 13 passed 10 s; the worst 11.5 s | Only the controller timed its own links, and only a worker its own dial, so the store could forecast neither. No case with a stuck worker or a first freeze failed. |
| 20 with three faults | 10; the worst 12.1 s | A forecast named one suspect, and when that one moved nothing was left of it. Workers whose relay stopped with the store waited for their lease. |
| 180 slow workers | 15 false alarms | A store with stalled links judged from old reports, and a controller with stalled links carried out an old forecast. |

The three late seeds in the tests take 10.6 to 12.1 s at cb8f194, before there were deputies.

The new rule that a late pause must not change the cause was too strict in two runs. A frozen worker behind a paused relay is called
stuck, which is true, and which the promises allow.

## Checks that follow the rewritten failure rules

The promises came to say what they do not cover, and the checks were moved to that line from both sides.

| Check | Before | Now |
|---|---|---|
| `bound`, `times` | Three faults counted from the first. | From the last. A stuck worker, and then a store and a relay that stop together, take up to 12.2 s from the first, so this is a real limit on the 10 s. |
| `bound`, `times` | A pause of whoever waits on a silent link counted, as in pairs 48 and 60. | It does not, unless the other end waits too. |
| `times` | Damage counted from the flip. | From the earliest that it can have been read. |
| `times` | Any second fault gave a death 8 s. | Only one that pauses, freezes or cuts off something. |
| `cause` | Anybody could name the store, and any doubt about the store excused all disagreement. | Only those who were cut off from it are excused, and a frozen agent must be `HostLost`. |
| `alarms` | Any two pauses that spanned over 4 s excused any ending. | Only those that can make one silence. A slow worker may be called stuck when the controller hears nobody, as in seed 13 of `--slow`. |

Each has a planted bug that it finds. We also tried holding a cut link to 1 s beside a second fault. Seed 5391 showed that to be wrong:
its readers were waiting for a neighbour in `busy`, and nobody read the link for 5 s.

Of 45 slow workers, 11 were called stuck, all in pairs that the promises list. Those seeds aim at that window, so this is no rate for real use.

### What the sweeps found

| Seed | Flaw |
|---|---|
| `--late` 45 | A heartbeat that withdrew a host's forecast also excused that host's first rank from being stuck. Aimed, as pair 73, it took 10.2 s. |
| `--late` 40 | A push's lane was not timed while its receiver was stopped, though the controller was the waiter. Aimed, it took 10.6 s. |
| `--late` 276 | A silent lane was forecast with one cause and reported with another, so two who could reach the store disagreed. |
| `--late` 1010 | A worker that lacked its command was called stuck, just before the silent link's verdict. |
| `--late` 1205 | The controller took a cut-off relay's forecast, though it could hear the store, which named the link's other end. |
| 5254 | A dial that began just after an agent froze gave up just before the agent could be blamed. |

Since a push is timed through its receiver's stop, a frozen receiver behind a paused relay can be named by `LinkFailed`,
as in `--late` 128 and 239. The rank and the time are right and the promises name no type for that pair, so `cause` accepts it.

The first two showed once each in 336 seeds, and below 10 s, because a late fault chose its host at random. Seeds from 1008 choose the first fault's host.

### New routes through shared memory

On a machine with many cores no seed reached the pooled sum, and `scribble` flipped only inputs. So `--islands` confines runs to 2 cores, and flips a bit
halfway. To show that this reaches the new code, one checksum was removed at a time:

| Removed | `halfway` runs that failed `reductions` |
|---|---|
| That of the pool | 7 of 24 |
| That of a result handed back | 14 of 48 |

A torn page cannot strike inside the hand-back itself, which copies only bytes that the worker has just written. Only a timer can, by chance.

## Wrong guesses

- The first version did not look at the controller's exit status, and so saw the crash above in 1 run of 200, not 17.
- A third of the runs with two faults struck only one, because the first ended the generation within milliseconds. Most
  second faults now strike in the same instant as the first.
- A missing page kills a worker only where it copies the array itself. Where the kernel does, the write fails with
  `EFAULT` and the ending is `LinkFailed`, half a second later. These runs have their own row in the report.
- Inexact values were taken to show the order of a fold. They did not: ours summed exactly in float64, and rounding to 16
  bits hides nearly every difference. Two members now hold huge values that cancel, and `folded_backwards` is caught.
- Placement may pass over a host that is slow to answer and take the spare, so a fault once froze an idle agent.
  Faults now follow the hosts that the session really has.
- Any exception in a traffic thread was taken for the end of the session. In seed 3377 one came from outside a recorded call, and
  the living session failed `store` and `fencing`. Its text was lost. It came as another thread finished NumPy's lazy import of
  `numpy.random`, where a thread held by a profile callback makes a second one raise `RecursionError`. That import is now
  eager, and such an exception is recorded and fails the run.
- Running the suite's fault tests one at a time was expected to cure slow starts on 2 cores. The TLS runs still took over 10 s in
  one suite of two: an idle restart takes 0.29 s with TLS against 0.04 s without, and the other tests stretch both.
