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

## With AVX-512 after all

The CRC instruction was what lost there: it takes 8 bytes at a time, against 64 for the fold that two passes use. So each source now keeps one 64-byte lane of a carry-less fold, and the loop takes
256 bytes of each source in turn. One command took the variants in turn on a busy Zen 4, with rewritten inputs. Cells are the change in a whole sum, and that one step in µs.

| Hosts × cores, workers, KiB | One pass | Asking 1 KiB ahead, and not 512 B | 2 KiB | 1 KiB, into L2 only |
|---|---|---|---|---|
| 2 × 2, 16, 8 | −2%; 3.6 to 2.4 | −2% | 0% | −2% |
| 2 × 2, 16, 64 | −5%; 23 to 14 | −4% | −6% | −5% |
| 2 × 2, 16, 256 | −8%; 70 to 48 | −7% | −6% | −4% |
| 2 × 4, 8, 128 | −4%; 17 to 11 | −2% | −4% | −3% |
| 1 × 8, 8, 256 | −7%; 28 to 19 | −6% | −5% | −11% |

It is on from four pieces up, on every processor with AVX2.
