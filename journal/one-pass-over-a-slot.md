# One pass over a slot

## The problem

[The timeline](where-a-slow-step-goes.md) showed that a large sum's longest step reads eight pieces to checksum them, and then again to add them up. Where workers share cores, a follower's piece also went out to memory, only to be read by a leader on the same core.

## What we tried

One session took the variants in turn, with TLS, 20,000 small commands a second, and every result checked. Cells are the median step of batch 30 in ms, and that one step of each sum in µs. Repeats differ by about 5%.

| | Zen 3, 2 × 8 cores | Zen 3, 2 × 2 | Zen 5, 2 × 8 | Zen 5, 2 × 2 |
|---|---|---|---|---|
| Two passes | 25.4; 61 | 51.0; 102 | 13.4; 28 | 34.5; 78 |
| **One pass, with the CRC instruction** | 23.9; 43 | 48.8; 67 | 12.9; 24 | 34.0; 70 |
| The same with no prefetch | | | 15.4; 56 | 44.0; 167 |
| One pass, with carry-less multiplication, for exactly 8 pieces | 23.5; 45 | 48.2; 59 | | |
| **Only: ordinary stores for one's own leader's piece** | | 46.8; 85 | | |
| Both | | 47.4; 60 | | 32.1; 51 |
| Ordinary stores for every piece, in one pass | | | 16.8; 20 | 33.6; 42 |

The Zen 5 had other work, so its workers ran at real-time priority. In three more sessions there, one pass was 3 to 9% behind two at 2 × 8. With 64 workers on Zen 3 it showed no gain, in a run that lost much time to the hypervisor.

The CRC instruction is as good as the multiplication, takes any number of pieces, and is far less code.

## What it cost elsewhere

We first turned it on everywhere, which was wrong. On one host, with 256 KiB rewritten before each sum, a step took these ms:

| Workers | Zen 3: two passes | One | Zen 5: two passes | One |
|---|---|---|---|---|
| 2 | 6.7 | 7.4 | 6.6 | 9.2 |
| 3 | 7.8 | 7.7 | 7.2 | 9.3 |
| 8 | 13.4 | 12.9 | 10.1 | 11.6 |

So it runs only from four pieces up, and only where checksums cannot use AVX-512. We had no Intel processor to try.
