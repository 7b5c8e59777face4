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

## Setting up while the nursery forks

With nurseries, 64 workers took 0.157 s from a running agent. The figures from here on are from 20 cores, with the other 12
busy. In the profile, the first worker began at 81 ms and the last at 128. All had joined at 149, and then took until 166 to
read the list of members and build their collectives.

Medians of alternating starts, in ms. Each column is one series. Only what was kept was committed.

| 64 workers | 13 starts | 19 | 29 | 35 |
|---|---|---|---|---|
| Before | 145 | 153 | 146 | 137 |
| Set up before joining, and list no descriptors between forks | 141 | 145 | 137 | |
| And do not await, or do not read, the list of members | 133 | 143 | | |
| **And begin before the nursery exits** (`8484be3`), reading the list or not | 139 | 126 | 129 | 131 |
| And prepare every worker before the first fork | 138 | 131 | | |
| And put the agent's heap in huge pages | 133 | | 127 | |
| And fill the allocator's part-used pools before forking | 138 | | | |

Single starts ranged from 100 to 200 ms, so only the gain of about a tenth from the first and third changes is clear. A binary
tree of nurseries (139 against 127 ms) and forking the store before the board is made (143 against 143) gained nothing.

Beginning early had lost before, and now gains because little follows the join. Each nursery's last worker still waits to be
adopted. So a nursery that freezes silences that worker, and the join proves that all are the relay's children.

One cost did not show on Python 3.11.7. On 3.13 the first `importlib.invalidate_caches()` imports `importlib.metadata`, which
took 120 ms here, and every worker calls it. The agent now calls it first.

## Two interpreters at once

From nothing, 485 of 659 ms were the controller and then the agent importing NumPy and Oarlock. The agent must be a new
interpreter: NumPy fixes its thread count as it loads, and a controller may have threads and state that no worker should inherit.

The package now imports its names on first use, and `Session` starts the agent before it imports anything that needs NumPy
(`4613d1e`). That agent skips the controller's modules. In a profile it was ready at 293 ms. Medians and ranges of nine alternating runs, in ms:

| | Before | After | MPICH |
|---|---|---|---|
| A program that imports only its runtime | 556 (380 to 687) | 496 (357 to 594) | 693 (620 to 1,019) |
| One that imports NumPy first | 624 (507 to 657) | 534 (457 to 713) | |

Two earlier series gave 735 against 562, and 647 against 493. MPICH starts 65 interpreters, so it suffers more from having 20 cores
than we do: on 32 it took 478 ms. The price is imports inside `Session`'s methods, and a test that nothing brings NumPy in early.

## The limits

From nothing, it is one interpreter's start, a second one's import of NumPy, and then the same as from an agent.

From an agent, it is processor time, about 1.3 s of it, which is 65 ms on 20 cores, after 30 ms of steps in series.

| For each worker | CPU, ms | Of which |
|---|---|---|
| Its nursery forks it | 6 | 60% in `fork`, copying page tables and 263 mappings |
| It sets up and joins | 11 to 13 | 43% in about 1,190 page faults, mostly copies of pages whose reference counts it changed |

No step has much more than a fifth of those faults. The same fork took from 1.2 to 4.4 ms from one second to the next.

Only spare workers, forked before anybody asks, would avoid that work, and they were not built. A worker must be its relay's child,
so an idle agent would hold a relay and a process for each slot. A start from nothing would gain nothing, and the spares for the next
restart would take a second of CPU while the last one's workers begin to serve.
