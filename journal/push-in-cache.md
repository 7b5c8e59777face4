# Reading a pushed byte from memory once

## Problem

512 MiB to each of 8 workers moved at 26 GB/s against Open MPI's 44, and over TCP at 13.8 against gloo's 14.7. The
targets are level, and 4 times. Spans were 16 MiB, to keep the GIL out of the way, so each byte came from memory for
the sender's checksum, again for the copy, and again for the receiver's checksum. Its page was cleared first, too.

All figures here are GB/s for that push unless they say otherwise. They are from 24 cores of a 32-core EPYC virtual
machine whose other 8 were overloaded. The same run differs by up to a half from minute to minute, so variants were
alternated, and only figures in one row or one table compare.

## What the machine allows

A throwaway C program moved 4 GiB between pairs of threads, into warm huge pages. The range is over all its runs.

| Design | Pairs | Both ends on one core | GB/s |
|---|---|---|---|
| Only reading, with a checksum | 24 | | 110 to 129 |
| `process_vm_readv`, no checksum: the ceiling for one copy | 24 | | 44 to 61 |
| The same, 16 MiB between checksums | 12 | no | 35 to 39 |
| 256 KiB between checksums, the ends not in step | 24 | yes | 31 to 38 |
| In step, 2 MiB at a time | 12 | no | 46 to 47 |
| **In step, 1 MiB at a time** | 24 | yes | **41 to 60** |
| `vmsplice` into a pipe of 512 KiB | 24 | yes | 35 to 52 |
| A Unix socket of 256 KiB | 24 | yes | 44 |
| TCP, 16 MiB between checksums | 12 | no | 8 to 17 |
| TCP, 256 KiB between checksums | 24 | yes | 23 to 24 |
| **The same, with socket buffers of 256 KiB** | 24 | yes | **31 to 49** |
| The same, with no checksum: the ceiling for TCP | 24 | yes | 36 to 42 |
| The same, checksummed, sent by `vmsplice` and `splice` | 24 | yes | 17 to 33 |

So a checksum is nearly free when the piece is in cache, and the only cache that two threads are sure to share is
that of one core.

## What was built

| Step | Commit | `auto`, before and after | `tcp` |
|---|---|---|---|
| A dropped block serves the next push | c8e7fad | 33.6, 51.5 (switched off and on in the final code) | 24.9, 27.3 |
| A native loop, 1 MiB at a time; a lane for each core, with both its ends there; small buffers on loopback | e7fad18 | 21.9, 45.6 | 15.4, 28.9 |
| Reno on loopback, where the default was BBR | db959d4 | | 31.7, 30.1; 26.7, 33.3; 32.0, 33.6 |

A span's checksum now follows its bytes, since a header would need it first. The loop is 45 lines of C.

A spare block lasts one second, and a large one is marked `MADV_FREE` at once, so the kernel can take it sooner. A push
that fits no spare has as much freed as it needs, so the peak is what it was. The benchmark drops each shard before
the next, as the peers reuse one buffer. A first push, or a weight swap that keeps the old shard until the new one is
in, gets the lower figure of the first row.

Side by side, three rounds of `benchmarks/run.py`'s trials:

| | Before | After | Peer |
|---|---|---|---|
| 2 GiB to one worker | 35.3, 34.7, 33.1 | 40.1, 40.3, 44.8 | Open MPI, pinned: 15.7, 17.2, 16.1 |
| 512 MiB to each | 30.7, 35.9, 31.6 | 64.7, 65.0, 58.5 | 59.6, 47.6, 54.7 |
| TCP, 2 GiB to one | 7.7, 9.3, 10.6 | 38.9, 25.2, 29.4 | gloo: 3.7, 2.5, 2.5 |
| TCP, 512 MiB to each | 21.7, 10.4, 15.5 | 43.3, 32.6, 29.4 | 3.9, 14.5, 15.3 |

## What it cost

- `serve` on 2 simulated hosts, beside 2 GiB pushes, had a p99 of 28.0, 19.7, 23.4 and 17.3 ms before, and 14.6, 19.5,
  18.8 and 16.4 after. Quiet, it was 15.4 and 13.2. In a noisier minute it was 34 and 190 before, and 37, 52 and 62 after.
- 37,000 named arrays gained nothing: 6.8 to 7.9 before, and 6.3 to 8.7 after. Ten copying lanes gave 7.1 against
  6.5 for six, and were not kept, for their memory.
- With a lane for every core, 64 MiB to one worker fell from 7.6 to 5.9, because lanes start about 0.8 ms apart. The
  number of lanes is now the root of the size in MiB, which gave 8.0.
- A call with a 1 MiB argument for 8 workers took 6 to 8 ms, nearly all of it in starting lanes. Up to 16 MiB, a local
  session now sends every target one list of addresses and checksums from the calling thread: 1.9 to 2.6 ms.
  Other sessions still pay the higher price. At first it asked every target before it heard any, and 24 threads that
  put to 64 workers ran out of 1,024 descriptors. It now has 16 lanes open at most.

## The target that is still missed

TCP to 8 workers is about twice gloo, not 4 times. That would be 59 GB/s, which is this machine's ceiling for one copy
with no checksum. TCP makes two, and its bare ceiling is 36 to 42. `perf`, over 20 pushes with BBR, at 25 GB/s:

| Share of 24 cores | In |
|---|---|
| 37% | Idle: lanes that have not started or have finished, and the time between pushes |
| 12% | The two copies |
| 12% | The two checksums, of which the sender's is the read from memory |
| 7% | A lock under `tcp_write_xmit`, which we took for BBR's pacing timer |
| The rest | Soft interrupts, switches between a lane's ends, and the sockets' pages |

The idle share looked like the prize. Two designs went after it, and neither was kept:

| Design | `auto` | `tcp` | `tcp` with Reno |
|---|---|---|---|
| As it is | 48.5 | 28.9 | 32.1 |
| Lanes wait at a barrier, and start together | 44.9 | 24.8 | 32.0 |
| Stripes shrink toward the end, 5:2:1, so that lanes finish together | 48.1 | 28.9 | 33.2 |
| Both | 44.2 | 24.1 | 36.5 |

Lanes that are late or early leave their share of the memory's bandwidth to the others, so little is lost.

## Wrong guesses

- That `splice` would save a copy on loopback, and so time. It was never faster than writing.
- That large socket buffers help. They let the bytes go cold between the two copies.
- That moving a thread to its core under the GIL delayed the other lanes. Without the GIL it was 46.7 against 46.5.
- That letting the sender checksum a piece ahead would overlap the two ends. It was 45.8 with two pieces of 512 KiB,
  and 48.5 with one of 1 MiB.
