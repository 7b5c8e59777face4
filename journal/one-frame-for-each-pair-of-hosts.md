# One frame for each pair of hosts, and finer stripes

## The problem

With TLS in the workers, 64 workers on 8 hosts of 4 cores still fell far behind `serve`. A clock after each step of the plan showed why. An 8 KiB sum took 429 µs, of which one leader spent
171 sending seven frames and 172 reading seven, while three leaders idled. A frame costs about 16 µs in the kernel and 2 in TLS whatever its size, and about as much again at its reader.

## The method

One session went through every variant in turn, 64 chained sums at a time, with every result checked, on hosts in network namespaces of one 32-core Zen 3 machine. Figures are median µs a sum, with TLS,
of 5 to 21 turns. Each layout is one session, and repeats of one variant differ by up to a tenth.

## What we tried

| Hosts × cores | Plan | 8 KiB | 32 | 64 | 256 |
|---|---|---|---|---|---|
| 2 × 8 | Before: a stripe for each 16 KiB of partial sums and other host | 87 | 107 | 129 | 305 |
| | **A stripe for each 2 KiB** | 71 | 100 | 130 | 313 |
| 2 × 2 | Before | 109 | 149 | 202 | 588 |
| | **2 KiB** | 109 | 150 | 215 | 595 |
| 3 × 8 | Before | 125 | 197 | 216 | 506 |
| | **2 KiB** | 110 | 136 | 183 | 473 |
| | Pairs | 113 | 177 | 261 | 749 |
| 4 × 8 | Before | 179 | 411 | 438 | 714 |
| | **2 KiB** | 167 | 194 | 236 | 656 |
| | Pairs | 130 | 180 | 259 | 733 |
| | Pairs in one hop | 127 | 282 | 488 | 2,415 |
| 6 × 4 | Before | 346 | 744 | 764 | 1,123 |
| | 2 KiB | 346 | 374 | 479 | 1,061 |
| | **Pairs** | 232 | 287 | 383 | 987 |
| 8 × 4 | Before | 542 | 856 | 878 | 1,759 |
| | Pairs, where every leader reduces the host's whole part | 235 | 367 | 501 | 1,444 |
| | **Pairs** | 271 | 365 | 412 | 1,276 |
| 8 × 2 | Before | 548 | 692 | 879 | 1,934 |
| | **Pairs** | 372 | 503 | 594 | 1,595 |

In *pairs*, each host owns one part of the array, and its leaders divide the other hosts among them. It needs four rounds in shared memory where stripes need two, and no new native step.
It is level with stripes at four hosts and ahead at six, so it starts at five. One hop gained nothing over two even at 8 KiB, since every member then reduces everything, so only two hops were kept.

Stripes of 2 KiB had a price on two real hosts, whose network spends processor time on each packet. 32 steps on 16 streams took 1,894 ms, against 1,702 with 16 KiB and 1,744 with 8, as medians of 7 turns.
In another session on 2 × 8, 8 KiB gave 68, 79 and 96 µs for sums of 8, 16 and 32 KiB, where 2 KiB gave 67, 79 and 98, and 16 KiB 78, 87 and 99. So no stripe is under 8 KiB. We did not time three or four hosts again with that floor.

## What gained nothing

| Change | Result |
|---|---|
| Letting a follower post three rounds ahead, and not two | 8 × 4: 235, 367, 501, 1,444 against 249, 331, 497, 1,359 |
| Followers that sleep in teams of two | 272, 391, 491, 1,189 against 271, 365, 412, 1,276 |
| Not packing | 267, 355 and 1,460 against 255, 343 and 1,431, at 8, 32 and 256 KiB |

## Fewer owners for a small sum

With every host an owner, each leader sends and reads two frames in each hop. With as many owners as a host has leaders, most send and read one. Median ms for a step on 8 × 4 Zen 3 cores:

| Owners | 8 KiB | 24 | 48 | 80 |
|---|---|---|---|---|
| 8 | 24.5 | 29.3 | 35.6 | 47.7 |
| 4 | 23.8 | 27.1 | 34.8 | 46.9 |
| 2 | 23.3 | 29.2 | 36.9 | 49.2 |

That is 2 to 8%, and near the noise. A Zen 5 gave 8% at 8 KiB, 13% at 32 and 3% at 96. So owners come in multiples of the leaders, with up to 24 KiB of partial sums each. Reno in place of BBR went both ways.

## One hop on a long link

These links have almost no delay. By the first table, one hop costs a leader 23 to 38 µs more than two for each other host. So a small sum takes one hop where the wire's delay is over 30 µs for each.

Members plan without talking, so they need one figure for that delay. The controller's own links say nothing of those between workers. So each worker asks the kernel for its links' quickest round trips,
and the longest rides in four bits of every round and frame, as the count of cores does. We first measured only when a link was made, but one made behind a push would have seemed long for good. It is now read every 2 s.

## What we do not know

That threshold is worked out, and not timed: our machines could not add delay to a link. The planner also does not know a link's rate, since the kernel's estimate says little until the link has been full.
It takes a hop to be worth 160 KiB, or the delay at 160 MB/s if that is more.
