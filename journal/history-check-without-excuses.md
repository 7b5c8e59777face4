# A history check with no excuses

## The problem

The first history check ([history-check.md](history-check.md)) grew beside the first failure detector. Each time the detector
could not meet the 10 s, the docs gained a condition and the check learned it: a third fault restarted the clock, a paused waiter
stopped it, and a table listed pairs of pauses that were allowed to end a session. It planted one kind of hang, sent 1,000
commands a second, and counted a worker that was killed as one that had been told. So it passed 1,000 seeds while a worker that
polled the store could hang a session for ever. That check is last complete in 2c33a36.

## The choice

Move the care from the judge to the plan. The judge has one deadline: 10 s on the wall clock from the first fatal fault. Where a
case is physically undecidable, the plan does not produce it, so the judge needs no exception for it.

| Question | Options | Choice |
|---|---|---|
| A survivor that is stopped at the deadline | Leave out its stopped time; end every later pause within 9 s | The second. Leaving time out is how the old excuses began. |
| An idle survivor, which has no call to fail | Count its exit; keep a thread in a store wait | The thread, in three runs of four. The fourth shows that the runtime does not depend on it. |
| Recording 20,000 commands a second on 64 workers | A line each; run-length coding; counters in a mapped file | Counters, with a line only for a jump. Run-length coding loses its tail to SIGKILL, and the tail is what the fence needs. |
| Numbering | One sequence a stream, under a lock; one for each thread | One for each thread. A lock would deadlock with `exclusive`, which makes other threads wait inside their calls. |
| A cache that lies | The worker's private classes; the agent's descriptors | On a signal, the agent swaps each entry's descriptor for a damaged copy. No private name is needed, and other hosts get the lie too. |
| Each host's own checkpoint on one machine | Mount namespaces; `/proc/self/cwd` | The second, with a directory for each host. |
| Real hosts | Each process on its own clock, with faults unknown; wall clocks, with a list of faults | The list. Without it a false alarm cannot be told from a true one. The price is a tolerance of 0.1 s. |
| Links | Network namespaces; the proxy behind `connect` | The proxy stays, for the reasons in the older entry. |

Three allowances remain, because no runtime could do better. A worker that is killed while it is stopped cannot get an error. A worker
that is stopped across a restart may have been stopped inside the start of one command. And a program that calls `restart()` has asked
for its survivors to be killed.

Gone with the old check: the limits of 8 s and 1 s, which are no longer promised; the soak's test for growing memory; and faults placed by a
profile callback, which the native driver of collectives no longer reaches. A kernel timer and a missing page strike there.

## Do the faults bite?

Four defences were removed from one copy of the runtime, and seeds were picked that aim at each.

| Removed | Fault | Failed, first try | Failed, after the change below |
|---|---|---|---|
| The digests of shards | A damaged cache | 4 of 6 | 6 of 6 |
| | A flipped bit between hosts | 3 of 3 | 3 of 3 |
| | A stale checkpoint | 1 of 3 | 3 of 3 |
| The checksum in shared memory | Flipped bits | 1 of 4 | 2 of 4 |
| The checksum of a collective's frames | A flipped bit | 2 of 4 | 2 of 4 |
| The wait for the fence in `restart()` | A host cut off | 1 of 4 | 3 of 4 |

On a busy machine a run made one push before it was over, and old workers had nothing queued to run after a restart. Now each source is
asked twice, and most restarts have ten seconds of work queued. A flip often lands on bytes that another checksum covers, or that nobody reads.

## What it found

No wrong byte, repeated command or mixed version of weights, in any run.

| Seed | Finding |
|---|---|
| 68, 170, 369 | Closing a supervisor during a restart released the successor's slots, which then reported `StoreLost`. Fixed. |
| 10253 | A false alarm with 64 workers on 8 crowded cores. One attempt at a store request had 2.5 s for connecting and for a wait's 1 s hold together, so slow attempts were all abandoned just before their answer. A delay of 0.3 s each way reproduces it. Fixed. |
| 10303 | Two streams that first touch `numpy.random` together can recurse in NumPy's lazy import. A worker now imports it before its second stream starts. |
| 40454 | A false `LinkFailed`, 38 ms after a worker came back from 11 s in `busy`. The link's silence seems to have been dated from before its reader turned to it. Fixed: see [leases-carry-the-deadline.md](leases-carry-the-deadline.md). |
| 40895 | A kept push to a host with a frozen agent took 15.2 s to fail: several waits for its cache, and then a new connection's whole limit. Fixed: see [leases-carry-the-deadline.md](leases-carry-the-deadline.md). |
| 5 | With `"tcp"` on several hosts, sums were combined by host, while the docs promised plain rank order. The docs changed. |

## Where the check was wrong

Each of these failed first, and was judged against the rule, not against the code.

- **`busy` with the GIL held, beside other streams.** It was expected to pass. But `busy` excuses one stream, and the others cannot run, so they
  are stuck. That fault now runs with one stream.
- **A frozen agent** was expected to end the generation within 10 s of freezing. It is no member, and sessions ran on correctly for over 20 s. It is now timed
  from the start of the call that failed, and if none does, no call may take over 10 s.
- **A hang while pickling a reply, with no other traffic.** Only the controller waits, so the limit is `command_timeout_s`. Those runs set that to 7 s.
- **A missing page under `"pipe"`** gives `EFAULT` and `LinkFailed`, not a crash. The time is still checked, but not the cause.
- **A frozen host under a supervisor** was woken after half a second if it held all the workers, because they counted as gone. It now stays frozen until the switch.
- **64 workers with TLS** took 15 s over their first sums in seed 40919, which succeeded. All their links went through the proxy's one thread, on a crowded machine, so that is the
  likely cause. Runs of that size now use the proxy only for a fault on a link.

Two holes showed only in the figures of runs that passed. A hang was timed from the first collective that failed. If nobody was in one on that
stream, that was another stream's, at the very end, and the report said 0.01 s. And a host that froze in a later generation excused its workers in
an earlier one: 49 survivors were counted where there were 57. Read the least times and the counts, and not only the failures.

## The sweep at e7059b7

998 of seeds 50000 to 50999 passed, with no wrong data, and so did 64 workers on 8 real hosts.

| Seed | Finding |
|---|---|
| 50596 | A false alarm. The controller held its GIL for 11 s during a push's handshake, and the agent dropped the connection after its 10 s. The push now dials again. |
| 50017 | A generation of 64 workers on TCP, with 4 streams and no fault, ended with `StoreLost` after all its traffic stopped for 6.7 s. Another run of that size probably shared the 8-core machine, so the kernel's TCP memory is the suspect. |

## The sweep at f93ef98

998 of seeds 60000 to 60999 passed, with no wrong data, and so did the real hosts. Seeds 50596 and 50017 passed when run alone. The causes of the new failures
were read from the code; the next section has their fixes.

| Seed | Finding |
|---|---|
| 60713 | A rank hung on a bad page inside an allreduce. Everybody was told in 7.5 s, but of `LinkFailed` and another rank. The hung rank probably still showed its last wait, so it owed no progress. |
| 60781 | A hang, a paused store, its host frozen, and then the controller killed. Four workers were killed at 9.0 s with no error. With no monitor, their relay waited for its lease, and the agent's 2.25 s after losing the controller (`Reservations.end`) ran out first. The relay should end by itself when its controller goes. |

## Those three, and one more excuse

| Seed | Cause | Fix |
|---|---|---|
| 60713 | A thread that hangs inside a collective leaves its last wait shown, and the monitor believed it. | A wait now carries the time at which its thread last looked. A second without a look counts like a held GIL, so the dead end is blamed on that worker. |
| 60781 | The agent's timer was shorter than the lease. So was the template's. | The agent tells the relay, which ends the generation within a second with or without the monitor. Nothing is killed on a shorter timer. |
| 50017 | Starvation. Our guess of TCP memory was wrong: the two large runs together held 160 MB of it, where 12 GB were allowed. | See below. |

For 60713 we first meant to drop a stale wait from the graph. But a thread that is kept from its GIL now and then would drop in and out, and
each time give a deadlock fresh hope. So staleness changes who is blamed, and not when the dead end is due.

Seed 50017 ran beside a run of 8 simulated hosts, and each host counts as a session when cores are divided. In the next sweep we sampled
the affinity of large sessions' stores each second: 13 of 75 samples had one core, shared with some 250 threads. Pinned to one core, the seed gave
false `HostLost` and `StoreLost` at once. That the original failure went this way is inferred, not recorded. Two things changed:

- Cores are not divided if a session would get more than 16 threads a core.
- The store's client charged the store's own pauses to its link. After 2.5 s each client dropped its connection and dialled again, which
  gave a slow store more to do. In a session it now counts only time in which leases show that the store ran, up to 9 s in all.

The check had also excused every worker whose relay, agent or local controller was killed, because the kernel or the agent killed those
at once. They are survivors, so that excuse is gone. A worker now watches its socket to the relay, and the kill comes 1.5 s later. Its parent-death
signal is `SIGCONT`, so that a stopped worker also sees the end. The price is that such a host's slots are free 1.3 s later, unless the
controller asks for them.

One allowance was examined and stays. A command that only the controller waits for has `command_timeout_s`, as in 0.3.0. If that wait started
the 10 s, every `get()` of a computation longer than 7 s would end its session.

The simulation now plants a hang with its wait still shown, and kills controllers, relays and agents among its further faults.

| Sweep | Seeds | Passed |
|---|---|---|
| `c8e4e5f`, with the stricter check | 70000 to 70999 | 1,000 |
| `c2528ed` | 71000 to 71999 | 997. So did 64 workers on 8 real hosts, where every survivor was told within 7.93 s. |

| Seed | Finding |
|---|---|
| 71475 | The plan was wrong. A worker hung while pickling a reply, when every client of that stream was already blocked, so no worker waited. Such runs now queue a barrier behind each fetch, and are timed from the hang itself. |
| 71258, 71861 | A false `HostLost` with `"tcp"`, during a large reply. The relay waits for bytes that a worker says it has written, and for 5 s they did not come. That is inferred from when the relay fell silent and woke. |

We could not reproduce that stall in 27 replays, or in 4,400 trials on bare sockets. Two things could hold such bytes back: BBR's pacing, and acknowledgements that a socket
full of unread commands drops. Replies now have a connection of their own, without pacing. Which of the two it was, if either, is unknown.

At `db0d518`, with that change, all of seeds 76000 to 76999 passed. That does not confirm it: the code without the change also passed 558 further runs with `"tcp"`,
and never waited even 0.3 s there. The relay no longer waits there at all: see the-first-cause.md.

At `7378c93`, all of seeds 80000 to 80999 passed, over 302 million commands and 2.7 million reductions. The slowest error came after 9.50 s, under many
faults. 64 workers on 8 real hosts passed too, and their last survivor was told within 7.77 s.

## Three more checks, and the sweep at 5b504ab

Three promises had no check. Each now has one, with a planted bug that it caught in 30 of 30 runs on two cores.

| Check | Promise | What it allows |
|---|---|---|
| `promptness` | A death ends the generation at once. | 4 s, which is less than any limit on silence. The 10 s alone would pass a death that was noticed only by its silence. |
| `agreement` | Everybody who can reach the store names the same cause. | Only a single fault in a command link or between workers is judged. `cause` already judged single faults in processes. |
| `leases` | No command starts 5 s after the controller, the store or a relay froze. | Half a second for the signal, and each stream's last start, since a worker can be held up after it looks at its lease. |

The conductor now keeps a supervised freeze until the controller has been told ([the-first-cause.md](the-first-cause.md)). To see whether that hides anything, we made the
controller notice a lost store 8 s late, and ran seed 2. The old conductor healed the freeze after 1.4 s and passed it. The new one failed it, at 13.8 s.

One false alarm was found by reading, and no drawn plan could have shown it, because their pauses add up to 7.2 s at most. A store wait's hold counted as silence, which made
every lease up to a second shorter. With the store paused for 4 s and then a relay for 4 s, 5 of 12 sessions survived; before that change, and after its fix, all 12 did.

At `5b504ab`, all of seeds 100000 to 100999 passed at the first attempt, over 304 million commands and 2.6 million reductions. They ran four at a time on 8-core virtual machines.
The median run sent 20,188 commands a second before its first fault. Five of the 824 that could be timed sent under 19,000, and the slowest, with 64 workers, 13,703. In 7 runs the fault never struck.

| Fault | Endings | Last survivor told, at most |
|---|---|---|
| One death | 74 | 0.63 s |
| One link cut or damaged | 37 | 0.65 s |
| A partition | 49 | 7.37 s |
| A hang | 176 | 7.70 s |
| Many faults | 152 | 9.27 s |

64 workers on 8 real hosts passed too, at 20,008 commands a second. Two pauses of 3 s raised no alarm. The last survivor was told 5.90 s after a host was cut off, 7.79 s after one froze
while the store's host paused, 7.43 s after a one-way partition, 5.95 s after the controller was cut off, and 5.09 s after a host was destroyed. The three new checks do not apply to that run.

The record still does not check NaN in `max` and `min`, integer averages, a collective on a worker that did not get its command, the table of limits, or agreement after several faults.
Its largest arrays are far below 512 MB. No plan silences only a member's store requests.

## Four excuses fewer

`survivors` now judges supervised runs. `agreement` judges any number of faults in workers and their links, and `promptness` any number of deaths. `alarms` excuses a start after a healed fault
only if it found no room.
