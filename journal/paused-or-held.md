# Telling a paused process from a held thread

## The problem

Two faults had one root. Nothing could tell a thread whose whole process was stopped from a thread that was *held* while its process ran, behind the GIL, a lock or a
signal handler. A pause must count toward the 9 s. A hold must not, because the answer may be lying unread.

| Who waited | What it counted | Result |
|---|---|---|
| A store client | Neither | With its link silent, the client stopped from 1 s to 5 s, and the store stopped at 8.5 s, the error came after 12.9 s for a worker and 13.3 s for the controller. |
| A push | Both | With 600 pushes on 2 cores beside 48 busy loops, each in its own terminal session, 2 of 3 runs ended with "its link is silent". |

For the pushes, we printed the stack of the thread with the oldest debt at each report. It had not touched a link. It was queued, for up to 19 s, for the lock of the idle connections,
which over 500 waiting pushes also took four times a second. We had expected starved workers.

## Options

| Option | Outcome |
|---|---|
| Count the wall clock for store requests | Not built. A worker may hold its GIL for 30 s with a request in flight. |
| Call a thread held when the heartbeat's date is well ahead of its last look | Not built. After a pause the heartbeat may wake first, and one report in between would extend a lease for good. |
| Excuse a quarter of a second for each heartbeat that a thread misses | Not built. Heartbeats run late, and the remainder of a long hold would add up to 9 s. |
| Only take the lock out of the push's path | Not enough. A test that holds the thread at a later step still ends the session. |
| **Count heartbeats: a thread that misses three is held** | A pause stops the count, so it adds two at most. The same two runs gave their errors after 9.1 s and 9.0 s. |

`_os/silence.py` has the rule, and store requests and pushes share it. A request is shown as soon as it is made, because a pause can come before its first look. Idle connections now need no lock.

A first version excused every hold of a push for good, so a thread that was held between all its looks could hide a silent link.
But a poll that finds nothing proves that the link was silent until the look before it. So only the first hold and the latest are excused now, and for at most `command_timeout_s`.
The runs below were of that first version. A dial to a name is excused only once the lookup has returned, or a resolver that hung would pass for a hold.

Under the same starvation, none of 3 runs blamed a link. One finished in 121 s and one was stopped at 190 s. The third ended with `ControllerLost`, as one had before the change:
no heartbeat of the controller's counted for 5 s.

With one connection really silent among the 600, the verdict came after 6.7 s and 10.7 s beside 4 busy loops. In the second run the push had been excused nothing. What is left to explain it is the time
that the monitor excuses while the controller cannot run Python, which a starved controller gets too.

## The same kind elsewhere

- A relay showed how long a worker's reply had been late, and that length was stale after the relay's own pause. It now shows the date.
- The monitor took the first heartbeat after each pause of the controller for half a second of held GIL, so many short pauses added up. A stall now begins only while heartbeats keep coming.

## The end is one field

A command could be accepted after `session.ending` was set, because the end was then copied into each stream's limit. Lowering the limits first would only have moved the race,
since a caller that makes room raises its limit again. The native step that numbers a command now reads `generation.cause` itself.
