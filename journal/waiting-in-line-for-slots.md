# Waiting in line for slots

A search that found too few slots let go of all it had, and tried again. That cannot deadlock, but a large session needs many slots to be free at one moment, and a recovery could lose its surviving
hosts to a newcomer. In a simulation of 80 hosts of 4 slots, 45 programs run one session of 8 after another, for 2 to 6 s each. A session of 128 was not placed within 30 s, in 3 seeds of 3.
With a line it waits 4.2, 5.5 and 4.4 s.

## The design

Each `Take` carries the search's place, and may say how many slots it waits for. An agent keeps that many free slots from places further back. A place is an urgency and the controller's time, so every agent
orders them alike, and waiters cannot deadlock. It lasts as long as its connection, so a dead controller leaves nothing behind.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Hold the slots that were found, and wait for the rest | Two large sessions deadlock, and a recovery cannot take them. |
| Wait only at as many hosts as are needed | Nobody knows whose sessions will end. To wait at more costs nothing while it lasts: if they had enough free between them, it would be placed. |
| A place that needs no connection, and expires | It would block others for seconds after its session had been placed elsewhere. |
| Order of arrival at each agent | Two waiters can each be first at half of the hosts. |

**Among recoveries the smallest goes first.** By age, a wide session that can no longer fit would keep many small ones down. There is no endless stream of recoveries to starve it.

**A supervisor keeps its place between attempts,** since an attempt for a further replica does not wait at all, and its back-off is up to 5 s. It tries again as soon as enough is set aside.
That ends after 5 minutes, or a replica that never fits would keep the last free slots from everybody.

## What went wrong

A drain that must restart its session reserves the missing slots just after the attempt at a whole second session has failed. That search took a new place, and so waited behind its own supervisor: no such drain finished.
It now uses the same place. The existing tests of drains found it.

## The price

Nothing says how long a session will run, so no small one is let in ahead on the promise that it will be gone in time. While a large session waits, up to one slot less than it needs stays idle.
