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

They do cost packets, so the least slice is 4 KiB for each peer.

A large array crosses in batches of 4 MiB a lane, with the folds between batches and not beside them. Between two real
machines 512 MiB ran at 84% of what plain sockets carried one way, and 16 MiB at 72%. Overlapping the folds with the
sends is the next thing to try.
