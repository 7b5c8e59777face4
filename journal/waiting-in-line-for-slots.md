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
That ends once 30 s have brought it no more slots, or a replica that never fits would keep the last free ones from everybody. A fixed 5 minutes was too long for that, and too short for a slow fleet.

## What went wrong

A drain that must restart its session reserves the missing slots just after the attempt at a whole second session has failed. That search took a new place, and so waited behind its own supervisor: no such drain finished.
It now uses the same place. The existing tests of drains found it.

## The price

Nothing says how long a session will run, so no small one is let in ahead on the promise that it will be gone in time. While a large session waits, up to one slot less than it needs stays idle.

## What a check found

An independent check, run by a model, used real agents under TLS, on 32 cores at a load of 60 to 230. So its times are rough.

**A service could not move while a larger session waited.** On four hosts of 2 slots, a service held 2, and a supervisor waited for all 8. `replace` then raised `FleetFull`, and a drain had not moved after 25 s,
beside 6 idle slots. With no line they took 0.3 and 2.1 s. A successor counted as a new session, although the replica that it relieves gives as many slots back, and so it starves nobody.
It now counts as a recovery, and they take 0.2 and 2.6 s. So does a session that is set up to leave a slow host, which had counted as a standby.

**The line moved one back-off at a time.** A waiter has slots set aside at every host where it waits, and took them only when its sleep of up to 0.5 s was over. So "to wait at more costs nothing" was wrong.
Sixteen starts waited at 16 full hosts, which all came free 2 s before the timeout: 0, 6 and 9 were refused. Agents already said when more was free, so a waiter now wakes at that, and takes it without a turn.
Then 0, 2 and 2 were refused, at a load of 160. Thirty waiters that launch nothing were all placed after 1.0 to 2.0 s, down from 2.2 to 3.9 s. They still go nearly one at a time.

**A recovery went first only at 16 hosts.** On 60 full hosts, with three new sessions waiting, it lost the one slot that came free in 2 trials of 6. Recoveries now stay in line at up to 256 more hosts, which all of a process's
share. It then won 6 of 6, and since it dials no host twice, its wait costs 0.05 of a core instead of 0.3. In a larger fleet, a new session can still win at a host where no recovery waits.

These held, before those changes. Three controllers made 347 placements on 70 hosts, some silent, dead or draining, with none refused and no slot or descriptor left over. A supervisor replaced a killed host in
4.7 to 5.0 s, as it did with no line. Fifty replicas of two workers started in 30 s, and were all back 15 s after the first of six hosts was killed.
