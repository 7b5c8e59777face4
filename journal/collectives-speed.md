# Collectives beside MPI: what was tried, and what still loses

The aim is to be no slower than the best peer. At first 4 of 15 figures on one host met it, and the changes in
[islands.md](islands.md) brought that to 9. This file is about the other six. docs/benchmarks.md has the current figures.

A size is that of the largest array on any worker. The best peer is the better of Open MPI and MPICH, neither of which
checksums anything. The trial is the one behind `make bench BENCH='--rows 19'`, on a 32-core EPYC virtual machine. Other
work kept its remaining cores and its memory busy, so only the ratios mean much. Runs alternated, and differed by up to a half.

| 8 workers; medians of six small runs or three large | 446aff8 | a1abc15 | Best peer | |
|---|---|---|---|---|
| `barrier`, µs | 2.6 | 2.5 | 2.4 | Just short |
| `broadcast` of 16 KiB, µs | 7.4 | 7.0 | 4.2 | Missed |
| `send` and `recv`, there and back, of 16 KiB, µs | 36.8 | 21.6 | 20.9 | Just short |
| The same of 64 MiB, ms | 39.4 | 27.1 | 21.4 | Missed |
| `allgather` of 64 MiB, ms | 21.5 | 13.7 | 22.6 | Met |
| `alltoall` of 64 MiB, ms | 40.0 | 33.0 | 17.6 | Missed |
| `broadcast` of 64 MiB, ms | 21.9 | 14.5 | 16.3 | Met, as before |
| `scatter` of 64 MiB, ms | 9.2 | 5.8 | 8.7 | Met, as before |

Sizes and counts that nothing was tuned to, as ours against the best peer's:

| | Result |
|---|---|
| 16 workers, 16 KiB, µs, four runs | `barrier` 3.1 against 3.0; `broadcast` 8.6 against 5.1; round trip 25.5 against 26.8. In two earlier runs, in which Open MPI's barrier took over 400, ours took 10 and 34, and MPICH's 4. |
| 12 workers, 32 MiB, ms, two runs | `broadcast` 8.7 against 12.6; `allgather` 14.4 against 15.6; `alltoall` 21.0 against 14.0; round trip 17.7 against 16.3 |
| 8 workers, 256 KiB, two runs | The five collectives that only move bytes, and the round trip, are 1.4 to 4 times as fast as the peer. |
| 8 workers, 64 bytes, µs, two runs | All lose. Rooted calls take 3.6 to 5.3 against 1.5, and a round trip 15 against 3. |

## What helped

Variants took turns inside one session. Times are for 64 MiB on 8 workers, in ms.

| Change | Before | After |
|---|---|---|
| Non-temporal stores for a result of 8 MiB or more (bd103e2): `allgather` | 18.5 | 12.5 |
| The checksum prefetches 4 KiB ahead (ec67007): `scatter`; `alltoall` | 15.0; 35.6 | 10.7; 30.9 |
| A chute checksums a chunk before it copies it (e5196ba): round trip | 36.8 | 34.3 |

We had written that the checksum was not a cost. On cold memory it was, since it is the first to touch each line.

## Why the rest lose

Shares of all 8 workers' samples, from `perf record` on a loop of one call:

| % | Waiting | Python and NumPy | Checksums, with any copy in the same pass | Other copies |
|---|---|---|---|---|
| `barrier` | 60 | 30 | | |
| `broadcast`, 16 KiB | 52 | 23 | 16 | |
| Round trip, 64 bytes | 34 | 51 | 2 | 3 |
| Round trip, 16 KiB | 24 | 48 | 13 | 4 |
| Round trip, 64 MiB | 15 | 1 | 42 | 31 |
| `alltoall`, 64 MiB | 21 | 6 | 24 | 38, and 8 more in the kernel |

**Small calls.** Every member waits for the slowest one's Python, which is 1 to 2 µs a call. MPI's root does not wait at
all, so its broadcasts overlap: see [collectives-one-planner.md](collectives-one-planner.md). A broadcast of 64 bytes
already takes as long as MPICH's of 16 KiB, so no faster copy can close that gap. It would take the argument checks and the
entry to a collective in C. Two smaller ideas gave 3 to 6% each, and were not kept: spinning before giving up the GIL, and
prefetching the root's slot while waiting for the others.

**Large calls** are bound by memory. Alone, on 8 workers at once, the slowest took this long over 64 MiB:

| Checksum | Read, with prefetch | Non-temporal write | Plain copy | `process_vm_readv` | The same, and a checksum of each piece |
|---|---|---|---|---|---|
| 9.9 ms | 7.7 | 5.1 | 18.9 | 18.3 | 20.5 |

Open MPI's all-to-all takes as long as one `process_vm_readv` of each byte. A checksum from end to end needs the sender to read
each byte too, so ours cannot take less than 7.7 + 20.5 ms that way. Through slots a byte is written twice instead, and the same
holds for a chute. These all came to 30 ms or more, against 31 for what we kept, and were never committed:

- Reading into a buffer that stays in cache, and writing the result from there with non-temporal stores.
- Loans of 128 KiB, 2 MiB or 8 MiB.
- Slots written with non-temporal stores, with a member's own row copied directly. In another run this won by 9%.

Non-temporal stores into a chute won 8% at 64 MiB in one run, lost 19% in another, and lost by half at 1 MiB.
Direct reads were not tried for `send`: the receiver alone would do all that MPI's does, and then checksum.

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

With prefetching, slots win again while the arrays stay in cache. An all-to-all of 8 MiB took 4.1 ms through slots and 7.2 directly,
and one of 64 MiB on 12 workers took 54 and 38. So since 185b806 only an all-to-all of over 16 MiB, or a scatter of
over 4 MiB, reads directly. At 64 MiB slots still won on 4 workers, by a fifth, and on 8, by a twelfth.

## Send and recv between neighbours

| Design | There and back: 16 KiB, µs | 64 MiB, ms |
|---|---|---|
| A Unix socket (6c754d5) | 110 | 65 |
| A ring in shared memory, in the same runs. It copied three times or more. | 90 | 49 |
| The same, with a small letter's frame in one native call (6f62aae); later runs | 37 | 39 |
| Frames laid in the ring straight from the array, and taken straight into `out` (1a30eb8); the same runs | 22 | 27 |

In a chute the heading is a frame of its own, so the receiver decodes it while the sender is still copying. We did the same on
sockets, where the extra read made a small round trip a fifth slower, so there a small letter is one frame again (a1abc15).
On pipes, 64 KiB is still about 15% slower than before.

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
