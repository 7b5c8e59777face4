# Requests at 32 replicas

**Problem.** One controller carried 7,200 requests a second with one replica, and 3,750 with 32. The target is 10,000 with 32, and 80% of one's rate. **Both are still missed.**

**What doubled the cost.** Mostly the write. It held the GIL while it encrypted, ran both ends of TCP and woke an idle core. That took about 35 us with one replica, and 60 to 100 with 32.
We knew by holding each link's writes until the event loop's turn had ended, and reading each thread's CPU time: the caller's share fell from 107 to 72 us with one replica, and from 200 to about 150 with 32.

**Decision.**

- A busy controller copies each small batch to its session's *parcel*, and one native thread writes all of those. It is busy if writes come less than 0.75 ms apart, while two earlier commands are unfinished.
  So a caller that waits for each answer still writes at once, and `serve` never used the thread. A full link, a large batch, a receipt or a close takes the parcel back into the link's own queue, so order and back-pressure stay as they were.
- Opening a step and holding a plain call are native, also for some ranks or under a deadline. `use`, `step`, `deadline` and `exclusive` end through one native type, where each had built several closures.
- The least busy replica is found natively, and nothing else in `use` grows with their number.

## Figures

`oarlock bench requests --duration 1.5` with TLS, on 8 hosts of 3 cores, and 8 cores for the controller. Before is 469461b6. They took turns, and the machine's host was busy in two of three. *Waited* is how long its cores waited for that host.

| Requests a second, before and after | Waited 0.1 s | Waited 14 and 25 s | Waited 104 and 246 s |
|---|---|---|---|
| Tasks, 1 replica | 7,236 and 13,458 | 4,651 and 8,161 | 5,890 and 6,873 |
| Tasks, 32 replicas | 3,735 and **6,262** | 2,226 and 5,175 | 811 and 812 |
| Threads, 1 replica | 3,568 and 4,550 | 2,771 and 3,471 | 2,191 and 2,216 |
| Threads, 32 replicas | 2,340 and 2,989 | 1,281 and 2,151 | 398 and 313 |
| Uneven steps, 1 and 32 replicas, after | 7,684 and 4,153 | 5,123 and 2,150 | 4,207 and 438 |

With 32 replicas on the quiet host, a request's CPU went from 285 to 209 us, and the p99 from 30 to 20 ms. With a depth of 2, one replica carried 2,065 a second and 32 carried 6,116.
"After" includes native settling of replies, which came the same day.

**Each change by itself,** in 14 turns of 0.6 s on a crowded machine, with 8 replicas on two cores and the controller on two. Each figure is a median, with its range.

| | Requests a second | The event loop's us |
|---|---|---|
| All | 7,090 (1,230 to 13,420) | 80 (55 to 160) |
| No parcels | 7,070 (1,380 to 11,770) | 103 (70 to 156) |
| Steps through the general Python | 4,590 (2,200 to 13,300) | 102 (58 to 124) |
| The event loop woken by a descriptor of our own, which is not kept | 6,440 (2,640 to 11,570) | 85 (63 to 103) |

So parcels gain nothing where their thread has no core to spare.

## What is left

A request with 32 replicas and a depth of 2, on the quiet host. All but the second and last rows need the GIL, so they add up to the rate.

| Thread | us | Its floor |
|---|---|---|
| The event loop | 115 | 1,675 bytecodes, down from about 2,500: 370 in `use`, 570 in the step, 470 in `get`, and 260 in asyncio and the client. An empty request of that shape takes 3 us, on a quicker machine. |
| Parcels | 40 | One write for each request or two |
| I/O | 33 | Nearly half is the kernel and TLS. Timers take about a quarter. |
| The supervisor, output and leases | 16 | A tenth of a core, whatever the rate |
| Heartbeats | 5 | |

The profile is flat: no function of ours has a tenth of the bytecodes. We estimate that each of these would gain 4 to 9%, and all together under 9,000 a second. None is built.

- Reading and decrypting on the parcels' thread, while the event loop has the GIL.
- A native `get` up to its wait, a native end of a step, and a native `use`.
- One thread for all sessions' leases, and one for their output. A finalizer that blocked it would then cost every session its slots, so it needs [the I/O thread's watcher](one-thread-for-io.md).

**Threads** lose most to the GIL's moves between cores. Before these changes, pinning the whole controller to one core took them from about 4,050 to 6,500 a second with one replica, and from 2,250 to 3,600 with 32. A library cannot do that to its program.

**A step that waits in a line** runs 5,200 bytecodes, as evenly spread. It could stay held behind one light entry, with its fetch, and be numbered as any other step is. That would spare its alias, its twin and its fetch's entry, or about half.
But a use of its result, a cancellation or a later command would have to turn it into today's entries first, so it would add a path and delete none. It is not built.

## What lost, and wrong guesses

| Tried | Outcome |
|---|---|
| Write each link once, as the event loop's turn ends | 4,200 to 5,070 a second with 32 replicas, against 3,400 to 3,990. It does nothing for threads, and a task that blocks the loop would hold back others' commands. |
| No timer for a lone command | A seventh more with one replica, and nothing with 32. A busy controller's steps now skip it. |
| Parcels of up to 128 KiB, in place of 32 (`SHORT_BYTES` in `py_write`) | Uneven steps on 4 replicas and 4 crowded cores: 6,900, 5,260 and 4,810 a second, against 8,290, 5,740 and 6,430. |
| Busy means writes under 0.4 ms apart | Writing by itself kept a slow machine under that rate, so the thread hardly started. |
| Any frequent writes count | A caller that waited for each answer started the thread, since its step and its fetch sometimes leave apart. |
| Trimming the Python of `use` and `step`, with no C | 1,422 bytecodes became 1,334, which was lost in the noise. The native step made it 969. |

We had guessed that a context with a variable for each of 32 sessions was slow to change. It is not: 0.53 us with 4 or with 36.

## Two suspicions that were checked

**Random steps that end with `WorkerStuck`** need both a stage that returns without its `send` and a later sum. Two of five sessions ended with both. None of 20 did when such stages raised, and none of 8 when there were no sums.
A `recv` with no `send` is the program's own hang, so no rule was added. The manual now says so.

**`test_a_forked_child_neither_closes_nor_waits…` hung once,** 37 minutes before the shared I/O thread was committed. One Python process was left, which was the child or an agent. The cause is still **unknown**.
Nothing hung in 500 runs on crowded cores, in 2,022 forks at chosen calls and returns of the other threads during a standby's start, or in 684 forks at random times. The child now prints its stack if it hangs.
