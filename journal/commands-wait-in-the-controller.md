# Commands wait in the controller, where they can be withdrawn

## The problem

At twice capacity nothing was shed. On the rack (16 workers, 2 hosts of 8 cores, TLS), a burst of 4 s had 12% of capacity answered within 250 ms, waits of 2.9 s, and misses until the
run ended 4 s later. Workers cannot shed, since each would read its own clock, and a collective that some skip ends the generation. So the controller decides, before it numbers a command.

## What was chosen, and over what

The other options were reasoned about and not built, unless figures are given.

| Question | Choice | Why not otherwise |
|---|---|---|
| Where does a call wait? | After encoding and pushing, just before numbering | Keeping the arguments instead would mean copying shards. Postponing definitions, as `aio` does, would repeat them in every waiting call. |
| How is a waiting result named in a later payload? | By an alias, which a stream binds when it first uses one | A key holds the command's number. Patching pickles is fragile. Reserving numbers leaves gaps, which workers treat as faults. The ref keeps its alias for good, or a class that holds it would seem to have changed. |
| Who numbers? | The caller if it may go at once, and otherwise a thread for the stream | The I/O thread must not block. With only the thread, whether `cancel()` succeeds on an idle stream would be a race. |
| How does `exclusive` keep its place? | Each end begins an epoch, and the barrier is set again when that epoch's first entry goes | Waiting at the block's start can deadlock a caller that would end the backlog itself. Admitting the backlog loses its deadlines. |
| A `send` needs a withdrawn result | It is issued, and fails on its workers | Nobody would hear of its withdrawal. Keeping its input instead would let a log line defeat every deadline. |
| Another thread's command lies between an admitted step's stages | It goes past the depth | Otherwise either the order breaks, or the step waits for itself. |
| Does the monitor hear that commands wait? | No | It would give a long command on one rank 7 s, and not `command_timeout_s`, whenever another waited. So stages outside a step can wait for each other until that timeout. |

A withdrawal outside a step revokes messages at its own place in the line, in its issuer's name, so `recover()` doubts it as it would a failure. Withdrawals between two commands share one revocation,
since that does not wait for room, and thousands of them behind a stuck worker would overrun the ring.

## Measurements

`oarlock bench burst --workers 16` on the rack, on a quiet 32-core EPYC machine, with a deadline of 100 ms. Capacity is measured first, with no depth, and was 105 to 133 steps a second.

| Burst | Depth | On time, of capacity | Slowest answer | Controller's growth |
|---|---|---|---|---|
| 2×, 4 s | None | 12% | 2,887 ms | 4.8 MiB |
| 2×, 4 s | 1 | 68% | 133 ms | 3.2 MiB |
| 2×, 4 s | 2 | 95%, 100%, 95% | 141, 140, 143 ms | 1.9, 2.5, 2.1 MiB |
| 4×, 60 s | 2 | 94% | 155 ms | 6.6 MiB |

With a depth, no step was missed after the burst. The one run at depth 1 also measured the highest capacity, so not all of its loss need be the idle round trip.

A session's other streams need lines too. At first all their calls went through those, and a `send` took 16 µs against 3.1 with no depth, on a busy machine. The quick path already stops at `numbering.limit`,
so the gate now raises that only while a call would pass nothing: 3.2 µs against 3.4. That also took the one added test off the quick path. A call with keywords still takes 27 µs against 7.
Back to back at depth 2, a trivial command took 120 to 230 µs there.

A session with no depth, on the quiet machine with 8 workers: medians of five alternating runs, in µs, with ranges. "After" has early frees too, and still had that test on the quick path.
Every range overlaps, but all seven medians are higher, by 3 to 13%, so a small cost is likely. It was not measured again without the test.

| | Before | After |
|---|---|---|
| `send` | 3.02 (2.97-4.51) | 3.23 (2.95-3.49) |
| `call` with a ref | 5.21 (5.00-5.92) | 5.69 (4.81-6.53) |
| A ref as a keyword | 8.94 (8.78-10.6) | 9.86 (9.20-10.8) |
| A pickled ref | 9.76 (9.12-11.2) | 10.4 (9.61-12.4) |
| `call` and `fetch` | 51.4 (44.4-58.8) | 53.5 (46.2-56.7) |
| Round trip of a number | 18.9 (16.7-22.4) | 19.4 (17.2-26.2) |
| Round trip of a list | 50.9 (46.9-52.8) | 57.3 (47.8-72.8) |

## Wrong guesses

- A withdrawn input at first counted as a command that could not be loaded. The random driver's endings named it so.
- `cancel()` at first settled the future itself. The sweep found a place where Ctrl-C left `concurrent.futures.wait` untold. It now only withdraws, and the callbacks' thread settles.
- The new tests passed while three things were broken on streams beside a depth. Running the older tests with lines forced on showed them: `recover()` calls no longer shared a command, a full window
  no longer held an `aio` caller back, and a loop that brought a new constant ran alone, so that nothing could stop it.
- The limit alone did not make the quick path safe. It knows nothing of a step that is withdrawn after its first quick call, or of a revocation that a call leaves as it is withdrawn at once.

## An independent check, run by a model

A supervised asyncio service ran overloaded, with pipelines, bad requests, clients that left, updates, replicas, kills and pauses, also between hosts under TLS. Each worker wrote down what it ran.
In over 100,000 requests no withdrawn step ran, and none ran out of order. Memory stayed flat, and DDP's weights matched the steps that had been answered. These holes showed, on a busy machine.

| Hole | Evidence | Mend |
|---|---|---|
| Every task that waited for a step's turn looked ten times a second. A thousand left the loop no time to issue steps, so the crowd only grew. | One `exclusive` block of 4 s, at 400 requests a second: 4,509 of 6,400 were unanswered 12 s later, and `backlog()` was empty in a like run. | Only the next task looks often. The others sleep until the one ahead has its turn. With the next mend, none was unanswered, and none that came 2 s after the block was late. |
| That wait did not count towards the deadline, so a queue could hide there. | Requests of 4 MiB at twice capacity, with a deadline of 1 s: none expired, 45 of 240 were answered in 1.3 s, and the slowest took 6.5 s. | It counts: 133, and 1.2 s. What is too late is not pushed, and an await of a withdrawn result raises without queueing. Those two were not measured alone. |
| Word that the program had seen a partial error passed the line. | Of six sums issued before half a swap's error was got, five returned the mixture. With no depth all are refused. | That word takes its place in the line. |
| A hung stage left the others idle, with no command in which to wait for it. | Found in 8 s with no depth, and not in 20 s with one. Only `command_timeout_s` was left. | The monitor hears of a full queue while units for several ranks keep being withdrawn. |
| A `send` or a later stage that needed a withdrawn result counted as half a swap. | The next sum ended the generation. | It is not entered in the ledger, except inside `exclusive`. |
| A broken step's revocation waited behind another thread's command, which waited for the step's room. | `WorkerStuck` | It goes right behind the step. |
| A stage that waited for another stream's line looked like a `send` that would never come. | `WorkerStuck` behind a healthy backlog of 9 s | That wait counts as a push does. |
| A withdrawn command lost a constant that changed back, or on each call. | 3 wrong answers in about 19,000 random calls | The encoder compares with the waiting commands' marks too. |

The first design chose not to tell the monitor, so that a long command on one rank is not called stuck. That still holds while commands merely wait, after one mass cancellation, and where each rank
serves alone. But a service that has dropped every request for 7 s is better replaced.

An async step at depth 2 took 112 and 113 µs of the caller's CPU afterwards, against 90 to 104 before. Still open: requests of 4 MiB outside any step have their fetches queue behind
other tasks' pushes, so only 41 of 240 were answered in 1.3 s, and the slowest in 1.7 s.

## A withdrawn command's mutable variables

A withdrawn command left its changes to classes, but none of its variables if any was mutable. An existing object then read `(1, 0, 0)` for a class's attribute, a dict and a constant that the program had set to 1 together.
In random calls on up to three streams, 417 of 1,507 answers were wrong, and now none of 1,532. The rule is that later commands see the same shared state, whether or not a command is withdrawn.

| Option | Why not |
|---|---|
| Never withdraw such a command | One global dict would turn off every deadline. |
| Refuse later commands until one names the class again | A client that leaves would fail other requests. |
| Have workers unpickle the command, and skip its function | It would push and load arguments that are too late, and run their hooks. |
| **Pickle the variables again at the call, and issue those in its place** | Chosen, and the only one built. Commands for some ranks already did the first half. A repeated call keeps that pickle. |

An expired call gets into a full line, so what it leaves would have had no bound. Of withdrawn entries that nothing else follows, only the last to store each set of variables now stays.

The caller's CPU time for a `send` of a method that reads a global dict, in µs, with 2 workers on a busy machine. Each has the range of three alternating runs.

| The dict holds | No depth, before | After | A depth, before | After |
|---|---|---|---|---|
| Numbers | 11-12 | 10-13 | 102-111 | 103-120 |
| An array of 8 kB | 53-65 | 47-56 | 112-163 | 173-221 |
| An array of 4 MiB | 1,033-1,313 | 931-1,025 | 3,794-4,047 | 4,080-4,948 |

Two cases were missed at first. The second pickle lacked the attributes of a plain function that a class holds. And where all variables were constants, one that was a withdrawn `Ref` made workers undo them all,
and leave the error to a command that never came. That variable now refuses to be used, and the others are stored, as they are beside a mutable one.

## What began before the first depth

A step's commands form a unit only once its stream has a line. In a step that was open at that moment, a `send` ran and its `recv` was withdrawn as if it were the whole step, so the next step got its value.
An `aio` call that was captured before then likewise has no second pickle. Neither is now withdrawn. If one needs a withdrawn result, it fails on the workers, which refuses messages until `recover()`.
A step notes this as it begins. Marking the open steps as the lines are made would race with their threads.
