# Moving bytes between cores

## The problem

The first shared-memory reduction took 210 µs for 256 KiB on 8 workers, where we had estimated 50. Timing each step
showed that the copy *into* a worker's own slot was the slowest: 65 µs, or 4 GB/s, though the same code runs at
47 GB/s in private memory. Other cores had read those lines in the last round, and an ordinary store fetches each line
back before it changes it.

## Options

8 workers on two 8-core EPYC virtual machines, one figure from each.

| Writing a slot | Posting 256 KiB | Allreduce of 1 MiB | Of 512 MiB |
|---|---|---|---|
| Vector stores, checksummed in the same pass (`1d3d15a`) | 65, 64 µs | 785, 558 µs | 476, 356 ms |
| The same, with `prefetchw` 2 KiB ahead | 55, 47 | 689, 517 | 487, 334 |
| Checksum, then non-temporal stores | 31, 28 | 605, 514 | 480, 360 |
| **Checksum, then `rep movsb`** | 27, 20 | 493, 402 | 343, 287 |

So the single pass, which we had thought the point of writing C, lost to two passes. Folding into private memory and
then moving the result the same way gave another 15% of that step. These gave nothing beyond the noise, and were not
kept: prefetching all sources in turn, and reading with `rep movsb`. Slots of 128 KiB were up to 10% slower than
512 KiB, and 1 MiB was no faster.

What was left was the fold's reading of lines that other cores had just written: 36 µs for 256 KiB. We took that for
the machine's core-to-core rate, about 7 GB/s a core, and wrote that no design could do better. That was wrong by a
factor of two: see below.

Compiling the folds for `x86-64-v4` rather than `avx512f` alone let the compiler use 16-bit lanes: bfloat16 went from
30 to 49 GB/s of input, and float16 from 8 to 19.

## Reading side by side

The slowest `serve` steps are 64 sums of about 256 KiB, so this size sets p99. A ping-pong between pairs of virtual
processors took 60 ns for one pair in six and 250 ns for the rest: most pairs are on different dies, though the guest
shows one cache. At that latency a core's rate is set by how many lines it has on order.

We wrote the round again as a small C program with threads, to try many variants in turn. It had the checksums and the
bfloat16 sum. These are medians of 15 for 256 KiB, in µs.

| Reading | 8 threads | 16 |
|---|---|---|
| One piece after another, prefetching only the start of the next (as before) | 83 | 132 |
| One after another, prefetching 4 KiB ahead | 70 | 109 |
| **A strip of 1 KiB from each in turn, prefetching each one's next strip** | 64 | 108 |
| The same, with non-temporal stores | 66 | 99 |
| The same, as two halves in a pipeline | 59 | 98 |
| No slots: read the neighbours' own arrays, which do not change | 43 | 53 |
| No slots, and each array is written afresh before each sum | 111 | 181 |
| Slots, and each array is written afresh | 63 | 106 |

Reading the neighbours' arrays had been our best hope. It would have won the benchmark, where a worker changes only a
stripe of its input between sums, so the rest stays in the readers' caches. A real model writes its whole input each time,
with ordinary stores, into lines that seven other cores hold. That costs more than the copy saves, so we did not build it.

Three more things went into `b3b80b7`. Variants alternated inside one session, since runs a minute apart differed by a third.

| Change | Before, µs | After |
|---|---|---|
| Checksums in a table, so that one string move posts all pieces: 32 KiB, 48 workers on 24 cores | 97 | 82 |
| Pieces of at least 1 KiB: 8 KiB, the same workers | 72 | 58 |
| Summing four sources in a pass: float32, GB/s of input | 60 | 99 |

These gave under 5%, or lost, and were never committed:

- Non-temporal stores in the real code, once the moves were merged: 98 µs against 82 for 8 workers.
- Two halves in a pipeline, in the real code: 81 µs against 82, and 105 against 107 for 16 workers.
- Aligning the caller's arrays; strips of 512 B or 2 KiB; slots of 128 or 256 KiB; prefetching the next round's input.
- One shared counter of arrivals in place of one for each member: 1.9 µs a round against 1.7 for 8 workers, and 7.8
  against 9.6 for 48.
- A bfloat16 kernel that takes elements in pairs. With 64-byte vector types it was a third faster under AVX-512 and half as
  fast under AVX2. With plain loops GCC made it scalar.

## Handing the result back in place

A post still spent two thirds of its time taking lines away from the cores that had read them. So the folder now asks for the right to
write each line as it reads it (`prefetchw`), writes the result over the pieces that it came from, and their owners take the lines back the same way.
Nothing is left to invalidate. The price is a copy of the result for each member, and that neighbours on one die no longer share a fetch.

Variants alternated inside one session, on a busy machine. Each figure is one session's change in the median time.

| Piece | Work | Change, % |
|---|---|---|
| 32 KiB | 256 KiB on 8 workers, `serve`'s chain | -17, -11, -6, 0, +2 |
| 32 KiB | The same, written afresh each time | -8, -7, -5 |
| 64 KiB | 16 MiB on 8 workers | -11, -10, +1 |
| 16 KiB | 256 KiB on 16 workers | -9, -7, -4, +2, +6, +6 |
| 4 KiB | 64 KiB on 16 workers, the chain | +11, +14, +15, +16 |

It is used for pieces of 16 KiB and more. It gains most when the machine is slow, which is when p99 is set. Writing the copies strip by strip inside the fold was no
better than one string move each.

These gave nothing beyond the noise: huge pages under the slots; each member collecting in a different order; and prefetching early members' pieces while waiting for the last.

Placing an island on one die would help most, but here it cannot be done. The pairs of virtual processors that share a die changed between samples 0.2 s apart.

## The limit

A 256 KiB sum on 8 workers now spends, in µs: 4 in Python, 15 posting, 8 waiting, 20 folding, 4 posting again, 7 waiting and
14 collecting. The waits are for workers whose processor is slower at that moment; they differ by up to 1.7 times.

To see what more code could gain, we switched off both the arithmetic and the senders' checksums. 74 µs became 65, and for 16
workers 108 became 102. So nine tenths is moving each byte between cores twice, which MPI must do as well.

## One round or two

Up to 16 KiB in all, every member folds everything, which saves a round of waiting. For 8 workers 4 bytes take 5 µs
and 2 KiB take 9 µs that way, and 16 KiB take 13 to 19 µs in two rounds.

A sum of 16 KiB on 8 workers is about 1.7 µs of Python and two rounds of 4 to 5 µs. In each, a post takes its lines from the readers, the counter's line goes out and
comes back, and the data follows: four trips between cores, of 250 ns each at best. Looking at all counters 60 times before letting go of the GIL gave 3%, and stayed. These gave
nothing: `memcpy` for small posts, and asking for the next slot's lines ahead of time, which cost 7% at 48 KiB.
