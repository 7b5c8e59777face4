# `serve` between two machines

**The question:** on real links with a round trip of 2 ms, does `serve` on several streams, with TLS, come within 1.25 times the p99 of the same exchanges on bare sockets?
Namespaces on one machine have no such links. It takes two hosts of 8 cores, and a controller.

**It does not.** These are three alternating turns of 750 steps on 8 streams, with 16 workers, rewritten inputs and a seed for each turn. The source is that of 469461b6. Cells are p50 and p99, in ms.

| | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| `serve` | 11,715, and 74 steps failed | 11,550, and 92 failed | 6,607, and 120 failed |
| … steps a second, back to back | 26 | 18 | 16 |
| Bare sockets, up to 8 stripes | 122, 409 | 140, 365 | 351, 1,918 |
| Bare sockets, one stripe | 283, 2,492 | 140, 622 | 108, 539 |

The load is 25 steps a second, and bare sockets make only 31 back to back. So the links are nearly full, and a small loss of rate becomes a backlog.

## Where the rate goes

These are single runs of 10 s on the same machines. The counts are one host's, over about 3 s.

| | p50, p99 in ms | Steps a second | MB sent | Packets | KB a packet |
|---|---|---|---|---|---|
| 8 streams | 628, 1,067 | 28 | 367 | 33,155 | 11 |
| … with no small commands | 360, 578 | 21 | 384 | 33,830 | 11 |
| 16 streams | 1,971, 6,892 | 18 | 324 | 29,526 | 11 |
| Bare sockets, 8 streams back to back | | 31 | 515 | 18,849 | 27 |
| One stream, a step every 400 ms | 125, 296 | 7 | | | |
| Bare sockets, the same | 117, 220 | | | | |

One stream is near the bare sockets. Half of the hosts' cores were idle, and the busiest process was the tunnel's. We send 2.5 times the packets for each byte.
We cut a sum into stripes of 8 KiB or more, to share its folding among cores, where the bare program keeps 64 KiB in each.

## Fewer stripes

**The question:** which least size of a stripe serves best on such links, and does it close the gap? Namespaces can count packets, but have no delay, and no cost for each packet. It takes the same three machines.

**Stripes of 64 KiB send as few packets as bare sockets, and make about a fifth more steps. The p99 is still about 1.6 times theirs.**
A stripe is now at least what the link carries during its delay, from 8 KiB on a near link to 64 KiB from a round trip of 1 ms. Sizes are of unpacked partial sums. Delays in between were not measured.

`benchmarks/stripes.py` changed the size between turns of one session, with TLS and rewritten inputs, and `sockets.py --partial-bytes 2.1` took turns with it. All of a round's turns have one seed.
The links' largest packet is 60,000 bytes. The first host lost from 2% to half of its cores' time to its own host, and the rates follow that closely.

| 80 steps back to back, on 8 streams | Steps a second, in four rounds | Over 8 KiB's, geometric mean | Thousands of packets |
|---|---|---|---|
| 8 KiB, as before | 11.6, 19.0, 21.6, 26.0 | | 31 to 35 |
| 32 KiB | 11.7, 19.8, 25.7, 28.7 | 1.08 | 15 to 20 |
| **64 KiB** | 14.8, 20.0, 25.6, 31.8 | 1.18 | 9 to 13 |
| 128 KiB | 17.1, 16.9, 24.3, 34.4 | 1.18 | 11 to 15 |
| … with Reno in place of BBR | 17.6*, 20.8, 19.1, 33.0 | 1.17 | 10 to 15 |
| One stripe | 14.1*, 14.9*, 20.9, 31.1 | 1.02 | 9 to 14 |
| Bare sockets | 22.7*, 15.8*, 27.4, 26.0* | | 16, in the third round |

Turns marked * overlapped another by mistake. Larger stripes than 64 KiB save no packets, probably because each then needs several, and their acknowledgements.

These links could not carry a step every 40 ms, even on bare sockets. So the next turns had one every 60 ms: 200 steps in the first four rounds, and 170 in the rest. Cells are p50 and p99, in ms.

| Round | Bare sockets | 64 KiB | Ratio of p99s | 8 KiB |
|---|---|---|---|---|
| 1 | 251, 521 | 220, 447 | 0.86 | 442, 713 |
| 2 | 143, 315 | 1,410, 4,842 | 15, with 40% stolen | 4,335, and steps failed* |
| 3 | 4,054, 6,282* | 358, 1,154 | | 5,996, 8,588* |
| 4 | 147, 506 | 263, 591 | 1.17 | 344, 806 |
| 5 | 145, 502* | 266, 513 | 1.02 | |
| 6 | 188, 410 | 298, 595 | 1.45 | |
| 7 | 205, 591 | 527, 1,062 | 1.80 | |
| 8 | 186, 471 | 401, 844 | 1.79 | |
| 9 | 97, 221 | 164, 429 | 1.94 | |

The eight ratios' median is 1.6. In rounds 1 and 4, the old stripes had 1.4 to 1.6 times the new ones' p99.

One stream lost nothing. In seven rounds of 12 steps, it made 3.9 to 5.3 steps a second with 8 KiB, 4.2 to 5.8 with 32, and 4.1 to 5.5 with 64. Their means are 4.6, 5.0 and 4.7.

**What stands in the way** is no longer the link's traffic: in rounds 6 to 9 we sent 0.96 to 1.0 times the bytes of bare sockets, and 0.87 to 0.90 times the packets.
It is probably [the three wake-ups in each hop](waiting-for-a-network.md), where bare sockets have one. Each may wait for a stolen core. In round 9, with 3% stolen, our median sum took 1.0 ms longer than theirs.
That also counts the step's way from the controller and back, and 20,000 small commands a second, which bare sockets lack. These runs did not time the parts.
