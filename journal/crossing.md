# One hop or two between hosts, and over how many streams

## The problem

Islands must fold in one order, which rules out a ring. Either every island sends its whole partial result to every
other and all fold (one hop), or each folds one piece and sends that back (two hops, fewer bytes). A 16-bit partial
travels as float32, so one hop costs 4 bytes an element for each peer, and two cost 6 bytes in all, less our own share.

## Measured

bfloat16 sums, 16 workers, simulated hosts on one machine, in µs. Two runs where there are two figures.

| Hosts | Route | 8 KiB | 32 KiB | 128 KiB | 256 KiB | 2 MiB |
|---|---|---|---|---|---|---|
| 2 | Always one hop | 37, 46 | 55, 71 | 99, 92 | 181, 173 | 1,936, 1,382 |
| 2 | Always two | 53, 58 | 77, 88 | 125, 114 | 205, 204 | 1,373, 1,772 |
| 8 | Always one hop | 134 | 193 | 570 | 1,218 | 15,149 |
| 8 | Always two | 90 | 173 | 275 | 407 | 3,935 |

With two hosts the routes cross somewhere past 256 KiB. With eight, on loopback, one hop never wins, because a hop costs
20 µs and a send 10. Between real machines a hop cost 1.6 ms, in which the link carries about 110 KB. So neither route
lost, and the rule is made for real links: one hop while it sends at most 128 KiB more, and only up to 8 islands. On two
real machines with a 3.9 ms command round trip, 4 bytes then took 1.6 ms and 16 KiB took 2.0 ms, which is one one-way
trip. On eight machines 16 KiB took 2.5 ms.

## Lanes

Each local worker carries its own slice on its own streams. We guessed that a slice under 16 KiB was not worth a
system call. But the lanes run on different cores, so more of them cost no time:

| Least slice, 2 hosts | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|
| 16 KiB | 65, 47 | 68, 56 | 82, 79 | 106, 117 |
| **4 KiB** | 40, 40 | 46, 48 | 61, 67 | 93, 102 |
| 2 KiB | 43, 43 | 46, 54 | 68, 72 | 98, 105 |

They do cost packets, so the least slice is 4 KiB for each peer, counted as it travels. Planning a crossing once, with
its views and tables, and the changes in [islands.md](islands.md) took 6 µs off the 31 to 38 that 8 KiB cost.

## Overlap

At first a large array crossed in batches of 4 MiB a lane. With the folds between batches, 512 MiB ran at 84% of what plain
sockets carried one way between two real machines. Between two network namespaces, shaped by a token bucket, it ran at 91% of
1 Gbit/s but only 54% of 10 Gbit/s: the faster the link, the more the folds count.

So we had the island share the last batch and fold the next while one crossed (`8d3a1fc`). That needed no thread and no second buffer:
the sockets were topped up between rounds. float32, 16 workers, 10 Gbit/s, alternating in one session, in ms:

| Batch a lane | 128 MiB: folds between | Beside | 16 MiB: between | Beside |
|---|---|---|---|---|
| **4 MiB** | 215 | 177 | 25.9 | 25.7 |
| 1 MiB | 197 | 168 | 25.5 | 23.9 |
| 256 KiB | 190 | 157 | 23.2 | 20.2 |

The link alone needs 108 and 13.5 ms, so this is 61% of it. Two whole runs of `oarlock bench allreduce --link` at 512 MiB gave
58% and 47%, no better than before; at 1 Gbit/s it gave 94%. Each batch still waited twice for its slowest stream. Smaller batches won
here, but this link has no delay, and each batch costs a round trip on one that does, so we kept 4 MiB.

Between two other real machines, the benchmark's 512 MiB reached only 50 to 63% of the link, where the first pair had given 84% before any overlap.
That is not the overlap's doing. Alternating on the new pair, 128 MiB ran at 73, 71 and 55 MB/s with it and 65, 66 and 59 without on
8 workers, and at about 50 either way on 16. Plain sockets carried 79 one way, and from 40 to 93 each way at once.

## A conveyor

The folds were the wrong suspect. Each batch stopped and waited for its answer, so the link drained between batches, however the folds were placed.
Now batches of 2 MiB follow each other, and two more start before a leg's end is waited for (`0fed5c9`). Threads do the sending, and the
overlap above is gone. That commit can also lend pages, but a second sender gained as much and leaves no page with the kernel (`b7847c7`).

512 MiB on 8 workers, between two real machines whose link carried 550 to 600 MB/s one way. Five alternating runs of one sum each, as a share of that:

| | Share of the link, % |
|---|---|
| Stop and wait, with the overlap (`446aff8`) | 41, 66, 55, 54, 54 |
| **The conveyor** (`c031224`) | 70, 92, 50, 107, 92 |

An allreduce sends both ways at once, and plain sockets then carried only 430 to 570 MB/s each way, so the benchmark now measures that too.
With TCP only on one machine, four alternating runs of 512 MiB took 915, 851, 804 and 811 ms before, and 777, 669, 684 and 827 after.

Pushes on the same link seemed to have become slower, at 54 to 102% against 82 to 101%, and we suspected a change from 8 lanes to 16. But 4, 8 and 16 lanes, alternating in one
session, had medians of 437 to 511 MB/s in no order. Each of those runs had timed only about one push. With 5 s a run, six alternating runs gave 91 to 103% before and
93 to 104% after, so `make bench` now takes 5 s there.

### The limit

Minutes later, on the same machines, `make bench` did worse than both: five rounds gave 72 to 86% for a push and 53 to 80% for a sum.

| MB/s, over those rounds | Plain sockets | Ours |
|---|---|---|
| Push | 691 to 733 | 495 to 607 |
| Sum | 521 to 571 one way; 352 to 429 each way at once | 300 to 418 each way |

So the sum is at 98% of what the link carries in both directions, at the median, and cannot reach 90% of its one-way rate. The push moved as much as it had before, while plain sockets had
become a fifth faster. We guessed that our checksums and fresh pages compete with the tunnels for the machines' 4 cores.

A profile on other machines, whose link carried 129 MB/s, does not bear that out. A push ran at 90% of it. The sender was 91% idle, with 2% in Oarlock and 5% in the tunnel, and
the receiver was 84% idle, with 5% in the worker and 6% in the tunnel. There the limit is the link, and what each push loses as its streams start and finish unevenly, we suppose. We have no profile on a fast link.

## Streams on one host

With `"tcp"` on one host, 16 KiB took seven sends a worker, where MPI's tree takes three but folds in another order. Gathering
by doubling takes three too, and still folds last, in rank order (`e6c90dd`). float32, in µs:

| | 4 B | 1 KiB | 16 KiB | 32 KiB | 48 workers: 1 KiB | 4 KiB |
|---|---|---|---|---|---|---|
| One hop, or two | 69 | 75 | 113 | 104 | 471 | 457 |
| Doubling | 43 | 42 | 84 | 146 | 443 | 598 |

So it is used up to 128 KiB in all. Between hosts it is not: three hops would cost three trips.

Large arrays are bound by the kernel. In a profile of 256 MiB on 8 workers it had 80% of the samples, led by clearing pages (some of
them the test's own) and the two copies. Checksums had 6%.

| 256 MiB, 8 workers | ms |
|---|---|
| Batches of 4 MiB, before the conveyor | 307, 293, 312 |
| 1 MiB, to stay in cache | 362 |
| Checksumming each read while it is hot | 309 |
| Lending pages to the socket with `vmsplice` (`aea9abe`) | 250, 250 |

Lending was 18% faster here and 12% slower at 1 MiB. It also leaves the kernel reading the caller's array after the send
has returned, so it needs one more round before a reduction may return. We removed it. Reno in place of BBR gave 2 to 3%.
