# Starting 64 workers

## The problem

From a running agent, 64 workers took 0.43 s to their first answer, against a target of 0.12 s. From nothing they took
0.69 s, against MPICH's 0.48 s.

All figures here are from 24 cores of a 32-core virtual machine that was busy with other work. The same code varied by a
factor of two from minute to minute, so compare only within a line: those runs alternated.

## The profile

One start from a running agent, in ms, with timers around each step.

| Step | Before: ends at | After: ends at |
|---|---|---|
| The controller has a lease, and the agent forks the relay | 11 | 11 |
| The relay has forked the store and reached it | 22 | 29 |
| The last worker begins | 307 | 116 |
| All have joined | 329 | 134 |
| All have answered | 343 | 135, without faulting in slots |

Four fifths was the relay forking. Each worker took it 4.3 ms: 3.3 in `fork`, and the rest in copying the 285 pages that
it then wrote to. A worker's own start is 8 ms of CPU, and they all do that at once.

## Designs

Medians of 11 to 15 starts, in ms, without faulting in slots.

| | The relay forks each | **A row of nurseries** (`1dc9ed9`) | A binary tree of them (`3d4cbd2`) |
|---|---|---|---|
| 64 workers | 172 | 96 | 95 |
| 64, at a busier time | 393 | 135 | |
| 64, at another | | 110 | 119 |
| 8 workers | 71 | 62 | 62 |
| 1 worker | 42 | 49 | 49 |
| 8 workers on one core (7 starts) | 99 | 111 | |
| 64 workers on one core (3 starts) | 673 | 627 | |

A *nursery* forks some workers and exits, and the relay adopts them, so they still die with it and are reaped by it. In
the row, the relay forks about ten nurseries with 11, 10, 9... workers, which finish together. The tree is 8 forks deep
where the row is 12, and should have won. But the kernel gives a child a record for each private mapping of each
*ancestor*, under locks that the whole family shares, and in the tree's profile that was nearly as dear as copying the page
tables. The row stayed, because the relay is the parent of every nursery and so hears at once if one fails.

The price is one more fork for a single worker. A restart of 8 workers went from 78 to 60 ms. An idle worker's memory
(30.3 MiB) and CPU did not change.

| Also tried, at 64 workers | Result |
|---|---|
| Import the codec for host names in the agent, not in each relay | The relay's first dial went from 3.6 to 1.8 ms of CPU. Kept. |
| Start each worker at once, and not when its nursery has exited, to spread the store's handshakes | 113 against 105 ms. The last worker sets the time. |
| Fewer and larger nurseries, on top of that | 122 against 113 ms |
| No garbage collection while the agent imports | 520 against 519 ms from nothing |
| Leave the collectives' slots to be faulted in by the first collective | 121 against 133 ms |

We had suspected the slots first. They were a quarter of all CPU time, spent on one lock, but under a tenth of the wait.

Spare workers, forked before anybody asks, were not built. By the profile they would leave about 50 ms. But an idle agent
would hold a process for each slot, a start from nothing would gain nothing, and the spares for the next restart would
be forked while the last one's workers begin to serve.

## The limits

From a running agent, what is left is a chain of about 14 forks of a process that has NumPy loaded, at 3 to 6 ms each.

From nothing, in six alternating runs:

| Before | Nurseries | And no faulting in of slots | MPICH |
|---|---|---|---|
| 657 ms | 568 | 519 | 506 |

Three quarters of that is two interpreters importing NumPy and Oarlock, one after the other. The agent must be a new
interpreter: NumPy fixes its thread count as it loads, and a controller may have threads and state that no worker should
inherit. Starting it before the controller's own imports would overlap them, but a real program has imported NumPy
before it asks for a session, so mostly the benchmark would gain. It was not built.
