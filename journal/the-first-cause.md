# Naming the first cause, and two silences that nobody timed

## The problem

Once in many runs of the suite, the workers of a killed controller got `HostLost`. One chaos seed had once left a controller waiting for 14.5 s, and
two had a relay fall silent for 5 s. None of these could be reproduced by running them again.

What worked was to read each path for two events with no order between them, and then to force the bad order. We also ran the tests while
holding random threads for up to 0.9 s with `ptrace`, which leaves a test's own `SIGSTOP` alone.

## Causes that raced

Each was a consequence that could be reported before its cause. Three had been covered by a fixed delay, which a busy machine outlasts.

| Wrong cause | How | Now |
|---|---|---|
| `HostLost` for a killed controller | Linux hands a dying process's children over before its last thread has closed its sockets. A local agent that looked in between shut down and blamed itself. A forked child that keeps the sockets open makes this certain. | An owner says when it dismisses its agent. Otherwise it has died, and its own sessions get `ControllerLost`. The agent's delay of 0.25 s has gone. |
| `LinkFailed` for a killed worker | A peer reports the broken link, and the dead worker's relay is more than 0.5 s late. | A link is blamed only when every worker has had a heartbeat since it broke. So a paused worker or relay delays that error, within the lease. |
| `HostLost` or `ControllerLost` for a silent link | A holder's lease ran out, and it hung up before a late monitor had judged. | Its last message says that it has ended, and its hangup then means nothing. |
| `StoreLost` for a stuck worker | The leases ran out behind a frozen store, which its agent then killed. A late holder saw that hangup first: 3 of 40 runs with pauses. | A hangup at the end of a lease gives the lease's own cause. |
| A relay's death, in the agent's log | A Unix packet socket reports a reset ahead of the messages that it still holds. | The reader reads on. |

## The controller that waited 14.5 s

The fault was in the harness. In a `switch` plan, the conductor healed a frozen host as soon as the standby served. That could be 2 s after the freeze,
which the generation rightly survives. Its `listen` call then lasted until the supervisor closed it, and the check held that against the 10 s.

With a set-up of 2.5 s and an exit of 6.5 s planted in the successor, seed 2 gave the same message in 3 of 3 runs, at 11.3 to 11.6 s. The original run's records
were not kept, so its cause is inferred. We had suspected a cold disk, or a wait without a deadline. But in 25 runs on two just-booted 2-core virtual machines
in which the freeze lasted, the controller had its error after 5.5 to 6.0 s. The conductor now heals only after the controller has been told.

Reading every wait on that path did find one that had no tie to the failure. A failed start raises only after it has given its slots back, and waited 3 s for a silent agent and 2 s more
for a local one to exit. With the store frozen, and then its agent, `Session()` raised after 11.3 s. Those waits now end with the controller's lease.

A test of a worker that hangs in a send had failed on the same machines. It timed a healthy first sum too, which took up to 2.2 s on fresh memory. The error came 7.5 to 7.7 s
after the last progress.

Under load, a test with `command_timeout_s=3` was refused because its template's imports took longer. That limit now applies only to a `preload`. Without one, imports get at least 60 s.

The same runs showed two more faults. A pause of 0.3 s lost a stuck worker's stack, so the monitor now waits up to 1.5 s for it, within the lease. And a stream could use a module that another
was still importing, because the fast paths read `sys.modules`. They now wait for it, which costs up to 60 ns for each module that a script's function names.

## Silences that were no obligation

A relay blocked until TCP delivered what a worker had written, and so could be taken for frozen. It now withholds that worker's acknowledgement and goes on.
A store client timed its own link, so leases kept growing meanwhile, and a store that froze at the last moment added its own 5.75 s.

| Option | Outcome |
|---|---|
| The waiter gives up by itself after 9 s | Not built. With the store frozen, other hosts would not hear of it. |
| Show it as one of the worker's waits | Not built. A wait on a link excuses its stream, so a thread that uses the store could hide a hang. |
| Show when the silence began | Not built. A signal handler or a held GIL would leave an old date shown, and end a healthy session. |
| **Show how long it has lasted, and let the monitor judge** | With the store frozen 5.5 s into each silence, everybody had the right error within 10 s. Before, nobody did. |

That length counted only time in which the waiting thread ran, so a pause of that same client added to the bound. [paused-or-held.md](paused-or-held.md) has what replaced it.

A first version counted the second for which the store may hold a `wait`. Two pauses of 4 s in a row were then survived in only 5 of 12 runs, so an answer is now owed only after the hold.
With a frozen store too, the error could then come 10.25 s after the request, so the hold is now half a second.

The price is that leases are shorter while a request is unanswered. With 512 workers on two cores, the store and the relay had a 512th of the time when all woke at once, and one start of six failed.
Workers past 32 a core now lower their priority in proportion. In eight starts each, the longest unanswered request was 1.2 to 3.7 s before, and 1.2 to 1.6 s after. Those figures include the held second.

## A hang under a flood

A worker with a long backlog was waited for from when the others were last idle, and every new command moved that date. So at 20,000 commands a second the clock started only when
the window was full, 6.5 s late. It now starts, once, when another worker is idle or 16,384 commands ahead. That is when 0.3.0's smaller window would have left them idle.
