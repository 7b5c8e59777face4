# Pinned arrays

**The problem.** [A checkpoint is pinned](pinned-checkpoints.md), and [an update's arguments are copied](trying-to-break-the-proofs.md#what-an-update-reads). But `set_up` or an update could still read a global, a closure or a file, and send what it found. With `np.load`, one fault changed the weights from 1 to 100.

A wrong refusal is costly here. It comes in a later session, so the program works until its first fault, and then cannot recover.

**The outcome.** The third rule below was built, and [taken out](#why-it-was-taken-out) within the hour. The row is still open. [pinned-arrays.patch](pinned-arrays.patch) has its code and tests.

## Three rules, counted

Each later run was judged by all three. The existing programs were the test files that use both a supervisor and arrays, the fault check of updates, four pages of the manual, both example servers and ten scripts of earlier bugs.
They made 640 later runs, of which only 93 sent an array. Each rule refused one program, the known wrong one, so they decide nothing. The 22 right programs in tests/transfer/test_sent_arrays.py were written to decide it, by the rule's author.

| Rule | Right programs refused, of 22 | What it misses |
|---|---|---|
| Every array must be the same | 14: all random warm-ups, and the next row's | Only what is no array, or is never sent |
| An array whose `Ref` outlives the run must be the same | 4: a trainer that resumes, a random model that is then overwritten, a policy that an update overwrites, and a counter. All are in `set_up`. | The tutorial's own `call(Layer, scatter(rows))`, and every call's arguments |
| **That, for updates only. And what the first two runs both sent must stay.** | 0 | [What right programs do too](#what-no-runtime-can-see) |

One run cannot show whether an array is weights or noise, but two can. With a standby or a second replica, the second run comes at the start, before a deploy is likely to. So that part needs no guess about refs, and covers arguments, closures and the data of classes too.

Following a ref into the results of later calls was not built. It would refuse a model that is traced with a random input, and would add a check to the quickest path of `call`.

## Wrong guesses

- **The shards' names would do.** They cover the pickle too, and so a port beside the weights, a dict's order and a function's ids. Most values are not named at all. Each array now has its own hash.
- **`set_up` could be held whenever there are several sessions.** An RL loop's `set_up` sends the policy that it is training, and its latest update overwrites that. So `set_up` is held only while no update is kept.
- **Runs could be compared by counting their arrays.** A warm-up that runs for a time repeats its input less often on a busy host. And one that samples from a list sends some of the same arrays twice by chance. So repeats do not count, and neither does any size at which the first two runs differed.

## What no runtime can see

In each pair, the controller sends the same commands and the same bytes. `torchrun` runs its script again after a fault, and checks none of this.

| The wrong program | Its right twin |
|---|---|
| One session, whose `set_up` reads a file that a deploy has replaced | A trainer that resumes from that file. Its steps look like requests. |
| `set_up` reads a base that has changed, and an update adds an adapter | The update overwrites the base in place. |
| An update passes a changed array to a call, and no two runs have agreed on it. Or `set_up` keeps one. | A warm-up's random input, or `put(Net())` before `load_state_dict`. So replicas of an unseeded model are not refused either. |
| A changed array has the size of one that varies, or two trade places | A sampled warm-up, or threads that finish in any order |
| A number, a string or `bytes` has changed | A port, a name or a counter |
| A worker's own code reads a file that has changed | It reads its own newest state, or a compiler's cache. |

## Costs

- A run hashes its arrays once more, on the caller's thread. A `put` of 256 MiB that hosts had kept took 32 to 39 ms, against 21 to 25 ms, in seven runs each on busy cores. An update's pause grows by that much. Outside a run, a command tests one attribute, and the quickest path of `call` is unchanged.
- Some right programs are still refused, with the remedy: an update that keeps a `put` of `np.empty` or of an array of per-session counters, and a warm-up whose data was the same twice and then changes, as recent requests would.
- The check comes as the run ends, so the bytes have been sent. That session never serves.

## Why it was taken out

Its author's 22 programs were no fair sample. An independent check of recovery wrote right programs for ten minutes, and three of them then could not recover from a fault. All three recover without the rule.

| The right program | Why it was refused |
|---|---|
| A keyed update that places a table on first use, or skips unchanged layers | On a fresh session it sends more than it did at first. |
| `update(load, weights)` with an aligned structured dtype | Likely because each copy's padding is uninitialized, and was hashed |
| A standby whose `set_up` warms up on the latest request, which is a default at first | The first two runs agreed by chance. The second fault was a total outage. |

The first two could each have had a special case. The third is the rule itself. And it would still have missed the likeliest wrong program, a lone session's `np.load`.
A refusal that comes only after a fault takes a healthy service down at the worst time, so a guess is not good enough here.

What is left to try is to make no guess: keep the bytes that the first run sent, and serve those. A program would have to say which values are its weights, as `update`'s arguments and `load_checkpoint` already do.
