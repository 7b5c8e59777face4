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
The likely reason is that we cut a sum into more stripes, to share its folding among cores, where the bare program keeps 64 KiB in each. That was not tested.
If so, a plan should use fewer stripes when its links, and not its cores, are the limit.

## Fewer stripes

**The question:** which least size of a stripe serves best on such links, and does it close the gap? Namespaces can count packets, but have no delay, and no cost for each packet. It takes the same three machines.
