# Lending pages to a socket

## The problem

A clock after each step of a sum's plan showed that the link was its largest part. With 16 workers on 2 hosts of 2 cores, a leader spent 118 µs of a 256 KiB sum's 479 in one send of 135 KB.
`perf` put 8% of all time in the kernel's clearing of new pages for that send, which was more than the cipher took both ways.

Figures are from a busy Zen 4 virtual machine, with hosts in network namespaces.

## Bare sockets

Two processes swapped messages, with the variants in turn on connections of their own. Between swaps each touched 20 times the message's size. Median µs, on two pairs of cores:

| | 1,000 B | 4,200 | 16,500 | 33,000 | 132,000 |
|---|---|---|---|---|---|
| `send`, `poll`, peek and discard, under BBR, as we did | 14, 10 | 22, 19 | 41, 39 | 51, 49 | 122, 112 |
| Only: spinning on a plain `recv` | 13, 8 | 21, 19 | 34, 33 | 49, 50 | 124, 120 |
| Only: Reno | 14, 10 | 21, 19 | 40, 39 | 49, 47 | 130, 130 |
| Only: a connection for each direction | 17, 13 | 17, 16 | 36, 37 | 43, 43 | 131, 135 |
| Only: non-temporal stores, and then `sendfile` | 15, 11 | 22, 19 | 27, 27 | 29, 32 | 117, 115 |
| **… and Reno** | 16, 11 | 21, 19 | 27, 26 | 30, 30 | 82, 85 |
| … and a connection for each direction | 18, 15 | 17, 14 | 21, 22 | 27, 28 | 83, 80 |

Our first probe touched nothing between swaps and used ordinary stores. There `sendfile` *lost*, by 96 µs to 60, as `vmsplice` had in [crossing.md](crossing.md).

A message of two packets or more costs 5 µs more than one packet does, because the receiver acknowledges it at once. Discarding the peeked bytes only after our next send removed a third of those acknowledgements, and gained nothing.

## In a sum

One command took the variants in random order, 12 sums at a time, with rewritten inputs and TLS. A cell is the median change in percent against the same turn's baseline, under BBR and then under Reno. That resolves about 2%.

| Change | Hosts × cores, workers | 8 KiB | 32 | 64 | Largest |
|---|---|---|---|---|---|
| **Lent pages** | 2 × 4, 8 | −1, 0 | −7, −8 | −9, −9 | −10, −5 (128 KiB) |
| | 2 × 2, 16 | 0, +1 | −10, −7 | −6, −3 | −6, −3 (256 KiB) |
| … filled by ordinary stores | 2 × 4, 8 | −1, −1 | +2, −1 | +2, −1 | +2, +2 |
| … from 2 KB, and not 6 | 2 × 4, 8 | +1, +2 | −6, −6 | −9, −8 | −10, −5 |
| **Reading a packed frame's bytes straight after its header** | 2 × 4, 8 | −6, −2 | −3, −4 | −2, −2 | 0, −2 |

For frames over 64 KiB, lending changed nothing under BBR in five further comparisons, and gained 7 to 10% in five of seven under Reno. So a link whose round trip is under 128 µs leaves BBR. CUBIC, which is Linux's default, does not pace, and stays.

## It loses on Zen 3

We first turned it on everywhere, from one machine's figures. On a quiet Zen 3, turning it *off* changed a sum by these percentages:

| Hosts × cores, workers | 8 KiB | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| 2 × 8, 16 | 0 | 0 | −3 | −2 | +1 |
| 2 × 2, 16 | | −1 | −2 | | −5 |
| 8 × 4, 64 | −3 | −6 | −4 | +1 | |

No frame is lent at 8 KiB, so that column is noise. Outboxes are now used only on processors with AVX-512. That rule rests on two machines, whose kernels may differ too. Reno was not timed by itself on the Zen 3.

## Why it is safe

`sendfile` returns while the kernel still reads the pages, and an acknowledgement does not end that: on one machine the receiver's queue holds the very same pages. The earlier `vmsplice` needed one more round for this.
Here the pages are ours, not the caller's, and the peer's next collective is the receipt. A mistake in that rule would fail TLS and the frame's checksum.

## What it costs, and what we do not know

A stream's first eight TLS links each get 512 KiB, of which only twice the largest frame is touched. A stream has one more descriptor.

**Ordinary stores gained nothing, so the gain may be this machine's:** its receiver reads the sender's pages itself, and reads memory faster than another die's cache. A network card was not timed.
For the same reason we did not build a connection for each direction. Its 4 µs come from both ends locking one socket at the same moment, which a wire's delay prevents, and it would double the connections.
