# Fewer instructions in a sum

## The problem

With TLS and rewritten inputs, `serve` on 2 hosts of 8 cores was still behind Intel MPI, and [the last count](what-a-sum-must-cost.md) left 82 µs of a large sum's 270 as "waiting".
We guessed that overlapping a sum's phases would fill that time. **It cannot: the waiting is one slow core, which itself hardly waits.**

Figures are from quiet Zen 3 virtual machines, with hosts in network namespaces, unless they say otherwise. Variants took turns of 12 sums in one command, which resolves about 2%.
[clocks-in-a-sum.patch](clocks-in-a-sum.patch) has the harness, and the switches of all that lost.

## What the waiting is

Every rank read a clock after each part of each sum. At 240 KiB a sum took 276 µs. The mean rank worked for 204 of them, but the slowest worked for 265, and it was mostly the same rank for a whole turn.
Every part is slower there. One core by itself encrypted at 2.0 GB/s and then at 4.1, so we take the cause to be the other hyperthread of its physical core, which the guest cannot see.

In the quickest tenth of 375 such steps of `serve`, ranks worked 152 to 254 µs a sum. No two shared a core, none moved, and all 16 together were switched out 9 times a step.
Slower steps had slower cores, and stalls: that run lost some time to the hypervisor. Without the 20,000 small commands a second, a step was no quicker.

So only less work shortens a sum, and on a shared physical core, work is instructions as much as bytes.

## What we kept

The change in a sum, in percent, each by itself.

| Hosts × cores | 2 × 8 | | | | | 2 × 2 | | |
|---|---|---|---|---|---|---|---|---|
| KiB | 8 | 16 | 32 | 64 | 240 | 8 | 64 | 240 |
| Before, µs | 72 | 80 | 93 | 107 | 247 | 104 | 206 | 541 |
| A repeated sum is one native call | −9 | −9 | −8 | −4 | −3 | −12 | −6 | −5 |
| Idle leaders send | −23 | −10 | −1 | 0 | 0 | +1 | −1 | 0 |
| Reading without peeking | −3 | −2 | −1 | −1 | −1 | −2 | −2 | +2 |
| Unpacking and rounding in registers | −2 | −2 | −1 | −1 | −2 | 0 | −2 | −4 |
| Checksums on two units at once | 0 | −1 | −1 | 0 | −1 | −1 | −1 | −2 |
| **All** | **−33** | **−18** | **−10** | **−7** | **−6** | **−14** | **−11** | **−6** |

With 64 workers on 8 hosts of 4 cores, all of them gave −12, −12 and −5% at 8, 64 and 240 KiB.

- **One native call.** Our four Python frames took 1.5 µs when hot, which is why we had dismissed this. In a sum they run cold, and on a shared core each worker runs them in turn. C now reads the two arrays' fields itself, and remembers the last plan.
  On a Zen 4 with four workers to a core, a plain signature was still 6% quicker at 8 KiB, and 4% once C took the arguments as they came. No frame at all gains 1% more, but [a signal finds a call by that frame](a-signal-inside-a-collective.md).
- **Idle leaders send.** A frame is at the other host long before `send` returns, since the same call handles its acknowledgement. So where half of the leaders would be idle, two fold each stripe: one sends it, and the other reads.
  That takes up to 8 more connections for each pair of hosts. On a Zen 4, sums of up to 512 bytes lost 7 to 19%, probably because their acknowledgements no longer ride on an answer, so stripes under 2 KiB go as before.
  With packets of 9,000 bytes it was −12 to +8%. A network card was not timed, and links with a round trip of 128 µs or more do not use it.
- **No peeking.** [TLS keeps `poll` true](the-owner-of-a-link-encrypts-it.md) with a second system call for each read. A collective polls only after a short read, and so does not need that.
- **Unpacking** patched a block in memory and then loaded it whole, which stalled. Alone, 15,360 numbers went from 4.0 to 1.7 µs for the benchmark's integers, and from 8.3 to 5.5 for normal ones. Adding and rounding them went from 4.2 to 2.4.
- **Checksums** without AVX-512 now give every other line to the CRC instruction. Alone they went from 19 to 24 GB/s, and with a copy from 20 to 23, which [had to be undone](a-checksum-read-its-source-twice.md). These two items' own figures are from a Zen 4 held to AVX2.

## What lost

| Design | Result |
|---|---|
| No posting copy: the input is already in shared memory | In bare C, +26% at 240 KiB and +14% at 64. Rewriting lines that seven other cores hold costs more than streaming a copy. |
| No collecting copy: the result stays there | In bare C, −14% if nobody ever reads it. A model does read it, and `out=` names the caller's own memory. Not built. |
| Stripes in proportion to each pair's speed, measured just before | −4 and 0% at 128 and 240 KiB; +3 and +5 on 2 × 2 cores. A stripe needs two quick cores, and posting and collecting cannot be moved. |
| A connection for each direction | −5 to +6% on top of the rest, in no order. |
| Senders for larger sums, with half as many stripes | +24% at 64 KiB. On 2 × 2 cores, −5% at 8 KiB and +5% at 16. |
| Leaving a frame in its socket until our next send, to save an acknowledgement | +1 to +11% on a Zen 4, with or without a fixed buffer. |
| Prefetching slots past the caches | Nothing, in the fold or in copies. |
| Packing written by hand for AVX2 | 5.1 to 4.2 µs for the benchmark's integers, and nothing for normal numbers. |
| ChaCha20 | 2.1 GB/s, against AES-GCM's 4.1. This kernel has no TLS of its own. |

We did not drop the frames' checksums under TLS, which would save 3 µs in 260. Nor did we place workers by cache: the guest is shown one L3, and its cores move on the host.

## What is left

`benchmarks/roofline/sums.c` does the same sum in bare C, with no Python, checksum, cipher or packing. These are µs, from one machine within two minutes.

| KiB | 8 | 64 | 240 |
|---|---|---|---|
| 2 × 8 cores: bare C | 32 | 73 | 173 |
| … ours, in two runs | 48, 46 | 100, 120 | 232, 264 |
| 2 × 2 cores: bare C | 41 | 87 | 236 |
| … ours | 89, 91 | 183, 182 | 509, 484 |

The second figure of ours had the clocks on, and the first is from the table above. A leader's mean µs at 240 KiB:

| | 2 × 8 | 2 × 2 | What bounds it |
|---|---|---|---|
| Rewriting the input, and Python | 33 | 18 | The workload's own copy |
| Post, fold and collect | 76 | 79 | With a core each, 8 to 10 GB/s to memory, as in bare C. On shared cores, the checksum's 8 bytes a cycle. |
| Send and read | 35 | 71 | The kernel, as in bare C |
| Encrypt and decrypt | 31 | 96 | AES-GCM alone is 15 to 31, and 60 to 120 |
| Pack, check, unpack and add | 16 | 51 | Partial sums stay exact, where bare C rounds them |
| Slower cores, and teammates' turns | 72 | 166 | |

So with a core each, bare C takes 70% of our time, and the cipher and exact partial sums are most of the rest. Bare C's times would make about 210 steps a second.
With those two, and a millisecond for a step's way out and back, we estimate 140. A quarter more than Intel MPI would be about 160.
On shared cores we take twice its time. A large sum there is the cipher, packing, and checksums over 3 MB for each core. A small one is four cold interpreters.

One lever remains, and it is not ours. OpenSSL has wide AES-GCM only for AVX-512, where it is 2.7 times as quick on the same Zen 4. With 256-bit code we would expect a large sum on Zen 3 to be 5% quicker with a core each, and 9% on shared cores.

## Where that leaves `serve`

469461b6, 44ee990c and Intel MPI took three turns on one machine, with rewritten inputs. 44ee990c also has other work on a step's way out and back. ∞ means that steps failed.
In the first turn the cores waited 29 s for their host under the old code, and 34 s under the other two. In the later turns it was under 3.

| | 469461b6, 15 s | 44ee990c | Intel MPI |
|---|---|---|---|
| **2 × 8 cores,** 30 s: p99, ms | ∞, 24.4, 24.2 | 1,964, 22.7, 23.0 | 22.1, 21.8, 22.7 |
| … p50, ms | 259, 9.1, 9.1 | 45, 7.9, 8.0 | 8.7, 8.6, 8.5 |
| … steps a second | 15, 102, 105 | 109, 119, 117 | 115, 117, 114 |
| … cores | 16.3 | 16.3 | 17 |
| **2 × 2 cores,** 12 s: p99, ms | | 49.6, 49.1, 51.7 | ∞ |
| … steps a second | | 73, 71, 70 | 44, 56, 43 |
| … cores | | 2.4 | 4.9 |
| **8 × 4 cores,** 64 workers, one run of 3 s: p99, ms; steps a second | | 538; 25 | ∞; 20 |

Intel MPI had one setting in each layout, and ran the second for only 2 s. On a quiet machine we are now level with it with a core each, and 1.3 to 1.7 times as quick on shared cores. No target is met.
We cannot say whether the stolen time of the first turn fell only on our run, or Intel MPI bore it better. The bare C has two hosts only, so 64 workers have no measured limit.
