# The store takes its lease from its members

**Found by** an independent check of clients' records against the promises, run by a model. It replaces the fix of [a resumed store](a-resumed-store-answered-after-its-end.md).

## The problem

A firewall reset only the controller's end of its links to the store. The controller raised `StoreLost` at once. The store heard nothing, and took writes for 4.7 s more, some from workers that had had their own error.

The store's lease was the workers': 5 s from the oldest heartbeat. But members gave up sooner than that without the store's word, in five ways:
a hangup on the link to it, a `close`, an agent's order to stop, a relay's death as its workers see it, and a death that the monitor had not confirmed in a second.
The check excused a second after every ending for that reason. A `close` also kept the store open to everybody while an `async_save` ran.

## What any fix must pay

A controller sees the same bytes when the store's host has died and when a firewall resets all its connections there. In the second case the store still runs. So either the controller waits
until the store's lease has lapsed, or the store asks before each answer. The lease's length is both the delay of that error, and the longest silence of a member through which the store can answer.

| Option | Outcome |
|---|---|
| Dial again, and tell the store | Not built. It mends this reset, and not a rule that also refuses new connections. |
| Wait for the store's verdict, its reaped process, or the end of the 5 s | Not built. A killed first host would be reported after 5 s, in place of at once. Taking a refused dial for a death avoids that, but is a guess that permits. |
| A lease of about a second, on the heartbeats | Not built. Each such error and each `close` across a cut would take that second, and a longer round trip would stop the store for good. |
| Ask every member before each answer | Not built. It multiplies the store's messages by the number of hosts. |
| **A lease of 50 ms, asked for only while there are requests** | Kept. An idle store holds none, so most endings wait for nothing. |

## The rule

The store answers a request only if the controller and every relay have granted a lease that it asked for after the request arrived, or under 45 ms before. Whoever learns of an ending from anybody but the store
stops granting, and tells nobody until 50 ms after its last grant. A verdict needs no wait, since the store ends before it sends one.

- The lease is compared with the request's *arrival*. So it may be shorter than a round trip: on a slow link the rule becomes "ask before each answer", for all waiting requests at once.
  A request that was under way at the end may still succeed. It began before anybody was told, and so did every request that can see its effect.
- The controller grants on its native heartbeat's thread, so a held GIL does not stop the store.
- A worker grants nothing. One that gives up by itself sets a word that stops its relay's grants, and then waits the whole 50 ms.
- A new client needs no rule of its own. It can shake hands, and gets no answer.
- `async_save` now has a second store in the same process, with its own keys. Only that one outlasts a `close`.

**A wrong first version** asked a member again only when the oldest waiting request needed it. The simulation's eleventh seed left requests waiting for more than two round trips, since members were asked in turn. It now asks for the newest.

## Cost

Three alternating runs against 0.8.0, on three cores of a shared machine, with two hosts of one worker.

| | 0.8.0 | Now |
|---|---|---|
| Adds a second, from both workers | 14,600 to 21,800 | 15,600 to 19,800 |
| One request after 80 ms of none | 0.52 to 0.62 ms | 0.93 to 1.06 ms |
| A local `close` straight after a request | 69 to 78 ms | 114 to 120 ms |
| The same, 0.1 s after one | 70 to 77 ms | 63 to 79 ms |

A busy store sends each relay 40 messages a second. **While the controller or a relay is paused or cut off, requests wait,** where they used to go on for 5 s. Their limits already leave such time out.
Where a round trip is over 20 ms, a request may take one more.

**Tests.** tests/store/test_store_lease.py.
