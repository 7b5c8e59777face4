# Packing partial sums without loss

## The problem

A host adds up its workers' bfloat16 in float32, and sends that, so that the result is rounded once. It is twice the
bytes that MPI sends, and between real hosts `serve` is bound by bytes: on bare sockets a sum of 256 KiB took 3.2, 4.5,
10 and 12 ms on four pairs of virtual machines, and 1.8, 2.1, 4.6 and 5.5 ms with two bytes an element.

But a sum of eight numbers with 8 significant bits each seldom needs 24.

## What the numbers are like

The benchmark's small integers say nothing about this. So we cut every row-parallel layer of SmolLM2-135M-Instruct and
of GPT-2, in bfloat16, into 16 shards, and kept each shard's output for 32 tokens of English (`benchmarks/activations.py
capture`). These are bytes an element, counted in NumPy on SmolLM2. GPT-2 was within 0.1 of each.

| Format | 2 workers a host | 4 | 8 |
|---|---|---|---|
| float32 | 4 | 4 | 4 |
| The upper three bytes, and a bitmap of the low bytes that are not zero | 3.13 | 3.14 | 3.16 |
| The upper two bytes, and a bitmap for each of the others | 2.80 | 3.00 | 3.16 |
| Sign and exponent, and as many mantissa bits as a block of 8 needs | 2.54 | 2.77 | 2.98 |
| **Integers, with one exponent and one width for a block of 32** | 2.18 | 2.38 | 2.59 |
| The entropy of the exponent and the two low bytes, with the third as it is | 1.76 | 1.96 | 2.16 |

We had expected the bitmaps to win, because they are what suits the benchmark. But most of the slack is in the
exponents, which neighbours nearly share. The last row would need an entropy coder for another sixth.

## What was built

`native/packing.c` scales a block so that its largest number fills a 32-bit integer, and checks that every number comes
back bit for bit. It sends the integers' upper halves, and one word for each further bit that any of them sets. A block
that fails the check (an infinity, a NaN, a negative zero, or bits that span over 31 places) sends its own bits in the same
layout, so the worst case is 4.06 bytes.

Every block keeps at least 16 bits an element. Dropping more would make the benchmark's integers twice as small again,
and would do nothing for a model. They still pack better than activations, 2.06 bytes against 2.59, so figures for real
hosts are given with both.

Packing takes 1.5 ns an element and unpacking 0.8 ns, on a busy EPYC core. The first version took 5 ns, because GCC 12
did not vectorize the loop that gathers a bit from each integer until the shift was a constant.

A test with one odd number in each block found a wrong answer before this was merged. GCC turns a conversion to an
integer and back into a rounding instruction, which keeps the sign of zero, so the check passed a negative zero that
the integer had lost.

## Sending only the lower halves that are set

One small term sets a block's lowest bit, so most of those words were nearly empty. Counted in NumPy on SmolLM2, with 8 workers a host:

| Format | Bytes an element |
|---|---|
| A word for each further bit, as above | 2.59 |
| The same in blocks of 16 | 2.50 |
| Such words down to the best bit for each block, then a mask and the remaining bits of those in it | 2.32 |
| **No such words: a mask of the lower halves that are not zero, and then only those** | 2.33 |

The last replaced the first, and measures 2.34. Packing takes 1.5 ns an element where it took 1.2, and unpacking 0.6 where it
took 0.7. Float16, which has more bits set, goes from 2.93 bytes to 2.86, and packs half as fast. The worst case is 4.19 bytes.
The benchmark's integers stay at 2.06. The figures below are from before this.

## What it gains

Three pairs of virtual machines, 8 workers on each, with SmolLM2's activations. Variants took turns inside one session,
and each figure is the median of 22 to 25 turns. The links carried 60 to 90 MB/s each way that day.

| | Sum of 8 KiB, ms | 64 KiB | 256 KiB | Steps a second on 8 streams |
|---|---|---|---|---|
| float32 | 1.7, 1.4, 1.7 | 2.9, 3.1, 2.9 | 7.4, 6.2, 6.8 | 10.8, 11.3, 9.6 |
| Packed | 1.7, 1.4, 1.6 | 2.3, 2.5, 2.5 | 4.7, 4.3, 5.0 | 16.9, 16.3, 13.9 |

It is used only where a real network lies between hosts. On loopback it made no difference even to the benchmark's
integers (160 µs against 161 for 256 KiB). One core packs and unpacks as fast as a link of 600 MB/s carries the bytes
saved, and up to eight share the work. So by arithmetic it stops paying at about 40 Gbit/s. We had no such link.

## With AVX-512

The compiler left the lower halves to a loop over their mask, which real activations pay for and the benchmark's integers never enter. A version in intrinsics compresses them in one instruction, and moves eight at a time
with `pext` and `pdep`. The bytes are the same, so hosts may differ. µs for 16,384 sums on a Zen 4, to pack and to unpack:

| Sums of eight | Before | After |
|---|---|---|
| Small integers, as in the benchmark | 4.1, 2.3 | 3.5, 1.3 |
| Normal bfloat16 | 9.0, 6.8 | 6.2, 3.2 |
| Normal float16 | 19.6, 10.6 | 8.4, 4.2 |
| Random bits | 31.7, 20.5 | 17.5, 5.8 |

So it does nothing for `serve` (0.5%), and is there for models.
