# One judge per generation, fed from shared memory

## The problem

Everyone must name the same first cause within 10 s, and a healthy job must never be killed. In gloo an error
spreads by cascade, so distant ranks blame the wrong peer, and a paused worker is not noticed at all. A heartbeat
alone is not enough either: a worker blocked on a lock keeps beating.

## Options

| Option | Why not, or why |
|---|---|
| Each worker times out its own waits | It cannot tell a slow peer from a stuck one, or see that its peer waits for a third. Every rank would name another culprit. Not built. |
| The controller judges | It may hold the GIL for 30 s, and must survive that. Not built. |
| Workers send heartbeats to the store | 64 sockets and a native thread that knows the protocol, and still no view of progress while the GIL is held. Not built. |
| **Workers write a board; the relay reports it; a monitor in the store's process judges** | A worker's fast path pays two stores. The store's loss ends the generation anyway, so the judge adds no new way to fail. |

A worker shows a wait only after 20 ms, so a healthy collective never writes one. Mismatches use the same path: a
worker that meets a wrong tag just stalls and shows what it passed. That removed all agreement logic from the
collectives, and handles members whose different sizes chose different algorithms and who never hear each other.
The price is that a mismatch ends the generation, and takes up to 0.4 s.

Hosts report at different moments, so the monitor may not compare two snapshots as if they were one. It acts at once
only on facts that stay true, such as "entered its 7th collective in command 12" against "finished command 12 having
entered 6". Anything else needs a whole `stall_timeout_s` without change.

First measurements, 8 workers, on one host and on two: a kill 7-15 ms, a skipped collective 34-64 ms, a mismatch
0.24-0.39 s, a pause 5.2-5.5 s, a stuck worker 7.2-7.3 s. docs/chaos.md has the spread over many runs.

## Dates come from the hosts

The monitor first dated everything by when it read a report. A pause of 3.9 s in the store or a relay, harmless alone,
then put the error for a stuck worker or a silent link at 10.9 s. The fault check's pairs showed that.

Dating a change at the report *before* it would need nothing from workers, but takes up to 4 s from an honest one. A
stamp at each command would cost the fast path. So a worker's mail thread, which wakes twice a second anyway, notes when
its counts change, and a wait is stamped when it is first shown. Reports carry these as ages, which need no common
clock. A held GIL stops the thread, but it also stops progress, so the last beat bounds the date. The same pairs now
take about 7.2 s.

A waiter also had one clock for all its peers, so late bytes from a third member restarted a silent link's. Our first cure was that
two members who wait for each other in one collective can blame only their link. That left out a link that is silent one way. Workers now count
the bytes that they write to and read from each peer, and a link is blamed for bytes that were written and that a reader has not got.

The clock also runs while a host's reports are missing. A straggler of 4.5 s, whose relay pauses from 4 to 7.8 s, is called
stuck at 7 s though it has finished. Waiting for a fresh report would spare it, but would put the error for one that is
really stuck as late as 11 s.

## Deputies

With one judge, two bounds could run one after the other. A store that stopped 6.5 s after a worker stuck put the error at 10.4 s if it
woke, and 12.1 s if it did not. While looking for a cure we found the same for a relay that stops then, whose workers kept their lease for
5 s more, and for a frozen worker and then a frozen store.

| Option | Outcome |
|---|---|
| A second monitor, in the controller or on another host | Not built. It is exact, but does nothing for a host that is cut off at the last moment, and that host cannot hear any judge. |
| Let no lease outlast a verdict that is coming | Not built. It is the smallest, but a worker that is slow for 6 s and then moves would lose its session to any pause of the store or a relay. |
| Each relay gives up if its own workers still wait | Not built. They also wait, rightly, for a peer that has entered `busy`, and a host of idle workers would never give up. |
| **The monitor forecasts its verdict, and a forecast stands until it is withdrawn** | The error comes at the usual time, with the true cause. |

No design can be right in every case. A host that hears nobody from 6.5 s on cannot know whether the suspect moved at 6.6 s. It must end a sound
generation or be late, and the promise says which. So we made the withdrawal take a second path, from the suspect's relay through the controller,
and a false alarm now needs a slow worker and the loss of both paths.

Our first version passed our own tests, and then failed 20 of the fault check's 316 late pairs, 13 of them past 10 s:

| Flaw | Fix |
|---|---|
| Only the store's own findings were forecast, but the controller times its links and a worker its dials. | The controller sends its doubts to the store, which is its deputy in turn. A dial shows its limit on the board. |
| Only the nearest verdict was forecast, so a slow worker that moved took a stuck one's forecast with it. | All are sent, and each is withdrawn by itself. |
| The store called a worker stuck from stale reports, though the controller knew better. | The controller tells it, and a store that hears nobody leaves verdicts to its deputies. |

If the store and a relay both stop at the last moment, that relay's workers still wait for their lease to lapse. To cap the lease would cure that
third fault at the price of a false alarm on a second.

Workers also watch their own connection from the monitor at all times, where they used to look only once their lease had lapsed. The
controller says for how long a queue has been full, so a paused store no longer starts that clock late.

## A window counted in commands

A worker stuck in a small command is *waited for* only once its queue blocks the controller. Bounded by bytes alone,
4 MiB plus socket buffers take 4 to 14 s to fill at 20,000 commands a second, which with 7 s on top breaks the
promise. Each command therefore costs at least 256 bytes of the window, which fills in 0.8 s.

All workers share that window, so a rank in a long command of its own can hold up a stream to other ranks. It is
not blamed for that unless it has commands of its own queued, or the window is full. A queue for each rank would remove the coupling, at
the price of work in the controller that grows with workers.
