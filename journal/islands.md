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

What is left is the fold's reading of lines that other cores have just written: 36 µs for 256 KiB, of which the
checksum and the arithmetic are about 11. That is the machine's core-to-core rate, about 7 GB/s a core. Every design
that moves each byte to another core once pays it, so large reductions cannot get far ahead of an MPI that does the
same without checksums.

Compiling the folds for `x86-64-v4` rather than `avx512f` alone let the compiler use 16-bit lanes: bfloat16 went from
30 to 49 GB/s of input, and float16 from 8 to 19.

## One round or two

Up to 16 KiB in all, every member folds everything, which saves a round of waiting. For 8 workers 4 bytes take 5 µs
and 2 KiB take 9 µs that way, and 16 KiB take 13 to 19 µs in two rounds.
