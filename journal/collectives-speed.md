# Collectives beside MPI: what was tried, and what still loses

The aim was to be no slower than the best peer. At first 4 of 15 figures on one host met it. The changes in
[islands.md](islands.md) brought that to 9, and docs/benchmarks.md has them. The six that lose are the barrier, a small broadcast, a large
all-gather and all-to-all, and `send` and `recv` at both sizes, for the reasons below.

Figures are medians of three runs with 8 workers, on a quiet 32-core EPYC virtual machine, from the trial behind
`make bench BENCH='--rows 19'`. A size is that of the largest array on any worker. The best peer is the best of
Open MPI and MPICH, each pinned and unpinned. Neither checksums anything. Runs differ by up to a third.

| At 9d8d182 | 16 KiB, µs | Best peer | 64 MiB, ms | Best peer |
|---|---|---|---|---|
| `barrier` (no data) | 3.5 | **1.9** | | |
| `broadcast` | 11.5 | **5.0** | 26.9 | **15.0** |
| `scatter` | 11.0 | **10.4** | 10.2 | **7.2** |
| `gather` | **8.5** | 10.8 | **9.9** | 17.5 |
| `allgather` | **11.1** | 23.5 | 26.2 | **21.3** |
| `alltoall` | 18.3 | **13.3** | 38.7 | **17.2** |
| `reduce_scatter` | **17.4** | 25.3 | 34.7 | **32.7** |
| `send` and `recv`, there and back | 85 | **19** | 55.8 | **22.3** |

## Where the time goes

The parts were timed alone, not with a sampling profiler.

| Part | Time |
|---|---|
| `barrier`, and `broadcast` in place, with one worker: Python and the tag | 1.5 µs, 2.1 µs |
| `send`, and `recv`, of 8 bytes with no waiting (on a busy machine) | 6.5 µs, 11 µs |
| Plain copy of 64 MiB, one core | 7.7 ms |
| 64 MiB into a slot with its checksum, and out again, on one core | 6.1 ms, 5.8 ms |

- **Small.** Without its Python the barrier would match the peer. A rooted call also waits for every member, which
  MPI's does not: see [collectives-one-planner.md](collectives-one-planner.md). Python is about 35 µs of the round
  trip, which is already more than the peer's whole time. Closing that gap needs `send` and `recv` in C.
- **Large.** The checksum is not the cost: a checked copy through a slot is as fast as a plain copy. The two copies
  overlap, so a broadcast should take about 6 ms, and it takes four times that once the slot is shared. The likely
  cause is the slot's cache lines moving between cores; that was not confirmed with counters.

## One copy instead of two

So members were made to read each other's memory with `process_vm_readv`, passing only addresses and checksums through
the island. Commit 27435a1 does that for all but `gather`.

| 64 MiB, ms | Slots | Direct | Slots, busy machine | Direct, busy machine | Kept |
|---|---|---|---|---|---|
| `scatter` | 17.4 | 8.0 | 8.5 | 4.6 | Direct |
| `alltoall` | 40.3 | 36.1 | 27.9 | 24.7 | Direct |
| `broadcast` | 22.5 | 25.6 | 11.8 | 19.6 | Slots |
| `allgather` | 26.7 | 24.9 | 15.3 | 21.9 | Slots |
| `reduce_scatter` | 40.7 | 32.8 | 24.9 | 23.4 | Slots |

The busy machine is another of the same size, with medians of five. The guess that one copy would halve them all was
wrong. It lost where several members read the same pages. An all-to-all still reads its source twice, once for the
checksum. `reduce_scatter` is the close call: slots took 34.7 ms in the table above, so the gain may be noise, and it
needed a second way to fold.

## Send and recv between neighbours

They first used a Unix socket (commit 6c754d5): 110 µs and 65 ms there and back. A ring in shared memory, with a small
value in one frame, took 90 µs and 49 ms in the same runs, and holds 1 MiB of unread values. It still copies three
times, since a ring hands over new bytes. Cutting the first frame's share from 32 KiB to 2 KiB, to save two copies of a
small value, lost: 57 µs against 46, on the busy machine. Direct reads were not tried here.

Building and taking a small letter's frame in one native call each (`6f62aae`) cut 8 bytes there and back from 34 and 33 µs to 22 and 18.

## Over TCP

At 4932a3f, each against one pinned peer only. Ours is first.

| | TCP only, with Open MPI: µs | ms | Two simulated hosts, with MPICH: µs | ms |
|---|---|---|---|---|
| `barrier` | 109, 59 | | 29, 19 | |
| `broadcast` | 140, 53 | 77, 192 | 56, 39 | 42, 47 |
| `scatter` | 127, 42 | 33, 25 | 71, 33 | 19, 43 |
| `gather` | 122, 22 | 17, 41 | 44, 23 | 13, 25 |
| `allgather` | 134, 76 | 52, 75 | 58, 58 | 32, 34 |
| `alltoall` | 145, 125 | 66, 51 | 102, 154 | 59, 43 |
| `reduce_scatter` | 142, 73 | 68, 168 | 60, 65 | 47, 62 |

With TCP only, every small call costs about the same, because each member sends a frame to each of the other seven.
That keeps it to one hop, which suits a real network better than loopback. Real hosts were not measured.
