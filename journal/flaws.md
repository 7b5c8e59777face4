# Flaws that the checks found

The tests, the simulation and the fault check were each written apart from the runtime. These are the flaws of design
that they found. Each has a test now.

| Flaw | Found by | Why it happened | Fix |
|---|---|---|---|
| Healthy programs that used groups ended with `CollectiveMismatch`. | The membership simulation, seeds 2 and 32 | Two waiters with equal counts of shared collectives were taken to be in the same one. A peer that had moved on to a group *without* the waiter has an equal count too. | The peer's group must include the waiter. |
| The controller crashed in the garbage collector after a failed push. | The fault check, 17 of 200 runs | See [channels.md](channels.md). | Parcels export no views. None in the next 1,100 runs. |
| A child that user code forked returned into the command loop, and ran commands a second time. | A test of at-most-once | The pid was checked only on the error path, to keep a system call out of the loop. | The native call that marks a command done also compares a count of forks. |
| A forked controller could issue commands with stale numbers. | The same | The same thrift. | An at-fork hook closes the window in the child. |
| A cached function kept state in its own attributes, and missed new ones. | A test of capture at the call | The guards covered globals and closures, and looked at `__dict__` once. | A guard on `__dict__`, and no caching of code that could write to it. |
| A skipped collective lost its traceback when hundreds of pipelined commands failed after it. | A test with a decode loop | The monitor kept the *newest* failures. A skip is always at the oldest unfinished command. | It keeps the oldest. |
| A worker that waited for store keys, or for a blocked terminal, was declared stuck. | Tests of false alarms | Only collectives and replies showed their waits. | Both count as waiting on the runtime. |
| The first fix for that let a worker poll the store for ever. | A test written against the fix | It used `busy`, and leaving `busy` is progress. | Only getting the keys is progress, so `command_timeout_s` applies. |
| `session.call` was accepted just after `session.store` had raised `SessionEnded`. | The fault check, 1 of 200 runs | Two connections heard of the end at different moments. | The store's client tells the generation before it raises. |
| The end of a generation reached the controller as a `CommandError`. | The fault check, seed 1007 | Behind a slow link, a worker's store client heard of the end while its lease still held. | Its own generation's ending is never a command's error. |
| One bad connection killed a worker's accepting thread, and the next push then waited for 600 s. | Fuzzing | That thread also shows that the GIL is free, and a held GIL excuses a silent lane. | It drops the connection, or ends the generation. |
| `get(timeout_s)` ignored its timeout behind a full queue. | A test of limits | A fetch is a command, and waited for the window like any other. | The deadline covers that wait. |
| A relay held 45 MiB of replies where the limit said 4. | A test of limits | It reads all that a worker has written, and the kernel had grown the socket's buffers. | Those buffers are fixed at 256 KiB. |
| With `SIGCHLD` blocked in the starting thread, a dead worker was reported 5 s late, as frozen. | A test of odd environments | Signal masks survive `exec`. | Agents and relays clear theirs. |

Three findings at first changed the promise or the check, and not the code: the cause named behind a frozen relay, a pause
beside a stuck worker, and groups that never freed their slots. [history-check.md](history-check.md) says how each was put right.

A review of the whole source, and a trial as a new user, then found these. Each was reproduced, and has a test.

| Flaw | Fix |
|---|---|
| Fetching an instance of a script's class overwrote that class on the controller, so later commands used old globals. | Classes that come back are matched, not rebuilt. |
| Calling a `Ref` whose value was an integer ran the function with that number. | A ref is never taken for a function's number. |
| An error was dropped as soon as a fetch awaited it, and so was lost if the fetch then timed out. | It is dropped only when a fetch gets it. |
| Caught errors kept the caller's frames, and so their refs: 480 MiB on a worker after 30 errors. | Callers get a copy of the error. |
| `close` from a signal handler hung in 11 of 24 runs, and a finalizer's command could deadlock the I/O thread. | Calls notice that they interrupted the runtime. |
| Ctrl-C could leave a lock held. | Locks that the caller's thread takes are safe to interrupt. |
| No session started on conda's Python, which lacks `os.memfd_create`. | The call goes through libc. |

## A frozen agent, needed late

Seed 1605 pauses a worker for 3.9 s during a push and freezes the agent. The error came after 11.1 to 11.5 s. Nobody
watched the agent, so it was found only by a connection that timed out, and that clock started when the pause ended:
two bounds ran one after the other.

| Option | Outcome |
|---|---|
| Stop excusing a push's dial while a worker cannot run Python | 11.1 s. The dial still starts late. |
| End the generation whenever its agent is silent | Not built. It is the simplest, but one frozen agent would end every session on its host, though none may ever need it. |
| Give each relay a port, so that nothing needs the agent | Not built. Each host would need a range of ports open, and not one. |
| The relay times its agent's silence, a slow dial *knocks* at the monitor, and the monitor ends the generation when it has both | 6.4 to 6.7 s in six runs. Kept. |

The limit is the 6.5 s that a dial always had, now counted from the agent's last word. So a crowded host raises no alarm
that a dial at that moment would not have raised. Knocks go to the monitor, and not the news of a silent agent to every
dialler, because that leaves one judge and sends nothing while dials are quick.

At first the agent only answered its relay's pings. A relay paused for 3.8 s asked nothing, so when the agent then paused
for as long, the two added up and ended a sound generation. The agent now speaks unasked, and dates what it says.

Looking for other paths showed one that the seed does not take. With `"auto"` and `"pipe"`, a local session mailed a
new lane to its agent and wrote into it at once, so the wait looked like a silent link. It now waits for the agent's
answer, as a TCP dial does.

## Another first cause behind a frozen relay

Workers heard the verdict only through their relay. When that froze just after some other fault (seed 327), they named
the relay and everybody else named the fault. At first we wrote that into the promise, which was wrong: they can still
reach the store. Asking it when the lease runs out would pass that seed, but not its relatives: after a kill the store
is gone within about a second, and the lease lasts five. So the relay opens one more connection to the monitor, which its
workers inherit and only peek at. The verdict waits there in the kernel, whether or not the store still lives. It costs
one handshake for each host, and nothing while the lease holds.

## What the speed work broke

A read of the faster code by others than its authors, and a fresh thousand seeds, found these. None gave a wrong result.

| Flaw | Fix |
|---|---|
| After `socket.setdefaulttimeout` in user code, a worker's peek at the verdict blocked, so it was killed without seeing the error. | The peek never waits. |
| After `mlockall` in user code, freeing pages raised. That ended the generation, or killed the thread that frees shards. | A refusal to free pages is tolerated. |
| Under a debugger, two steps of the lock-free issuer could interleave between threads, and sent a command of no kind. | Both are safe at any line. |
| A result counted as tiny by rank 0's value alone, so large ones on other ranks were freed late. | It must be tiny on every rank. |
| A small push held a lane for each target, so 24 threads and 64 workers ran out of descriptors. | At most 16 are open at once. |
| Seed 3044: a push met a dead worker while the store was paused, gave up on the verdict after 1 s, and named its own cause. | After a hangup it waits out the pause. After a timeout it cannot afford to. |
| Each thread that read a large reply left that memory in its own heap: 35 MiB over 88 sessions. | Replies of 2 MiB and more get pages of their own, and reads are half as large. 18 MiB is left, in heaps that the C library keeps. |

[worker-memory.md](worker-memory.md) covers a worker's growth over the soak and the memory of groups, [commands.md](commands.md) the
controller's record of failed commands, and [waiting.md](waiting.md) a false alarm with 256 workers on a core.

## A stuck worker's clock, restarted by others

Seed 3135 took 8.9 s to name a stuck worker among 64 on TCP. The clock ran from each waiter's last progress, and making a
link or hearing from any other peer is progress. A test in which one peer is 5 s late made that 12 s. The clock now runs from when
the waiter entered the collective, as the promise says. Our first version dated that on the monitor's clock, and the simulation
showed at once that a paused monitor then added its pause.

A store that froze while a worker was stuck added its own 5.6 s. Seed 3768 showed that, and [one-judge.md](one-judge.md#deputies) has the cure.

## What a stricter check of the deputies found

| Flaw | How it showed | Fix |
|---|---|---|
| A heartbeat passed for movement. A forecast that a host is lost names its first rank. When that rank's heartbeat refuted it, the monitor also forgot that the rank was stuck. | Late seed 45. Aimed at, it took 10.2 s for a host's first rank and 7.2 s for its second. | Only a refuted forecast of being stuck tells the monitor anything. |
| A silent push was not timed while its receiver could not run Python, and a pause looks like that too. | Late seed 40; 10.6 s when aimed at. | Only a GIL held while heartbeats go on stops the clock. So a stall and then a pause can now add up to a false alarm. |
| A silent push was forecast with one cause and failed with another, so two hosts named different ranks. | Late seed 276. | It is forecast with the cause that it will raise. |
| The controller took a cut-off relay's forecast although it could hear the store, which named the link's other end. | Late seed 1205. | It offers that cause to the store, and waits up to 0.75 s for the verdict. |
| A dial gave up just before the report that would have explained it, so a frozen agent was called a failed link. | Seed 5254, 1 run in 6. | A knock counts for 0.75 s. |
| A sender that lacked its command was called stuck, a moment before its silent link was due to fail. | Late seed 1010. | A link to that host that is about to fail is named instead. |
| A worker's wait stayed on show while another of its threads held the GIL, so a healthy link was blamed, even inside `busy`. | A review, with a thread that held it for 9 s. | Such a worker counts as working. |

## Functions that were reused when they should not have been

A function is sent once only if reuse cannot change its answer. A review found two ways in which it could, and a leak.

| Flaw | Fix |
|---|---|
| A function that wrote through `setattr`, `vars`, `__dict__` or `globals()` kept that state, and returned 1, 1, 2, 3. | Those names make it travel every time. |
| A submodule imported later, or a keyword default added later, did not reach the workers. | Both are guarded. |
| Kept functions were bounded in number but not in size: 100 closures over 8 MiB took 400 MiB in each process. | 16 MiB in all. |

## A hang that passed for progress

The last thousand seeds found the worst flaw of the speed work. In seed 3967 a worker hung in one of the [conveyor's](crossing.md#a-conveyor) sender threads, and nobody had an
error after 67 s. Its main thread asked the sender whom it was waiting for, and took "nobody" to mean that bytes had moved, as it does for an exchange of its own. So the hung worker showed progress
for ever. Now only the sender counts its progress. A review of that code, 482 sessions with faults at random moments and about 1,500 seeds had all missed it, since it needs a hang in that one thread.

In seed 3413 a bit flipped in a store client's handshake came back as `Refused`, and was not retried. A refused dial to the store is now made once more.
In the next run of that seed the bit landed on a relay's link to the store, and the controller took that relay's word that the store was lost. It now waits for the store there too.
