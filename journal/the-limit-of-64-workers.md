# The limit of 64 workers on 32 cores

## The problem

64 workers on 8 hosts of 4 cores do not hold `serve`'s 25 steps a second. The target is twice Intel MPI's steps, and a p99 of 100 ms.
[The last runs](the-figures-of-0.9.md#64-workers-again) could not rule out a loss since 0.8.0, and the layout had no measured limit.

Figures are from Zen 3 virtual machines of 32 cores, with TLS and rewritten inputs. *Stolen* is the seconds for which a machine's cores, in all, waited for their host.

## Nothing was lost since 0.8.0

The two took turns on one machine, with the same 250 steps. No step failed.

| | a39b8d9 | be6f1f21 |
|---|---|---|
| Stolen, s | 5.5, 2.5, 0.5, 1.8 | 5.4, 1.3, 0.3, 0.8 |
| Steps a second | 16.7, 21.8, 24.7, 25.3 | 16.3, 26.3, 25.8, 23.0 |
| p50, s | 3.7, 2.8, 2.3, 3.3 | 2.3, 1.7, 1.1, 1.2 |
| p99, s | 5.2, 4.3, 3.0, 4.2 | 3.8, 2.3, 1.6, 1.8 |

Back to back they are level, and under the load the backlog was shorter in every turn. The 30 to 43 steps that 0.8.0 once made were on other machines.

A sum needs all 32 cores, so a pause of one is a pause of all. The first turn lasted 22 s, of which 5.4 is a quarter, and both versions made a third fewer steps in it.

## What a sum moves

For an array of S bytes, and one host:

| | Ours | The least |
|---|---|---|
| Rewriting the input | 16 S read or written | The same: it is the workload's |
| Posting | 14 S | The same, if the input is the caller's memory |
| Folding | 10 S | 9 S, with rounded partial sums |
| Collecting | 14 S | The same, if the result is the caller's memory |
| On the links, each way | 1.8 S | 1.75 S |
| Through the cipher | 3.6 S | 3.5 S |
| Frames sent, on average | 7 up to 48 KiB, and 14 above | 1.75 with one owner, which [gained nothing](teams.md#what-gained-nothing) |

So no byte crosses more often than it must. At 256 KiB, all hosts move 113 MB through memory for a sum, and 7.5 MB through the cipher.

## Bare C

`benchmarks/roofline/sums.c` now follows our plan for many hosts, with no Python, checksum, cipher or packing. These are median µs, from one machine within 16 s, of which 0.6 were stolen.
Ours has a clock after each part.

| KiB | 8 | 16 | 64 | 256 |
|---|---|---|---|---|
| Bare C, with no links | 26 | 36 | 107 | 387 |
| … with only the links | 114 | 96 | 135 | 225 |
| **… whole** | **121** | **132** | **260** | **820** |
| **Ours** | **226** | **282** | **440** | **1,299** |
| With 11 s stolen: bare C | 134 | 146 | 311 | 1,131 |
| … ours | 330 | | 742 | 2,024 |

Over `serve`'s sizes, whose mean is 63 KiB, a bare step takes about 17 ms, and ours 29. The way out and back adds 2.4 to 2.6 ms at 8 KiB, and 6 to 10 at 256.

The mean µs of one core, with both of its workers, in the quiet run:

| KiB | 8 | 64 | 256 | Whose it is |
|---|---|---|---|---|
| Rewriting the input, and Python | 20 | 36 | 147 | The workload's, but for a few µs |
| Post, fold and collect | 12 | 57 | 238 | Memory, as in bare C |
| Send and read | 41 | 91 | 135 | The kernel, as in bare C: about 25 µs a small frame |
| Encrypt and decrypt | 15 | 51 | 166 | OpenSSL. AES-GCM alone would be 60 to 120 of the last. |
| Pack, unpack, add and check frames | 3 | 12 | 44 | Exact partial sums, and checksums |
| **Work** | 91 | 245 | 731 | |
| The work of each sum's slowest core | 175 | 361 | 1,137 | |
| **Whole** | 226 | 440 | 1,299 | |

A core waits for about half of a sum, but the slowest core works for 77 to 88% of it. At 8 KiB that is probably a core of a host that owns a part. At 256 all have nearly the same work,
and one takes 1.6 times the mean, [as with 16 workers](fewer-instructions-in-a-sum.md#what-the-waiting-is). So better waiting can gain under a quarter.

On 2 hosts of 2 cores, bare C took 59, 142 and 420 µs at 8, 64 and 256 KiB, and ours 114, 196 and 579. A core worked for 70, 157 and 480 of those.
The cipher was 9, 31 and 104, and packing and the frames' checksums 2, 12 and 44. So from 64 KiB up those two are four fifths of the gap or more.

## What we tried

Variants took turns of 12 sums in one command. Cells are the median change in a sum, in percent, on two machines from which about 3 s were stolen. Noise is about 5, and 10 at 256 KiB.
[The patch](the-limit-of-64-workers.patch) has them all, with the clocks and the harness. **None was kept.**

| KiB | 8 | 16 | 64 | 256 |
|---|---|---|---|---|
| A. Followers post three rounds ahead, so no leader needs them in between | −3, −1 | +3, 0 | −4, +10 | −6, +6 |
| B. Yielding only to a member who is awaited | 0 | −2 | +1 | −11 |
| A and B | −2, −6 | −5, −4 | +5, +9 | −4, +9 |
| C. Pinning each worker to its home | +1, −4 | +1, +1 | −4, +13 | −11, +10 |
| A, B and C | −2, −9 | −6, −6 | −1, +12 | −11, +1 |
| Cached stores after the first round | 0 | 0 | +2 | −2 |
| … for pieces of up to 4 KiB | +2 | +10 | +4 | −12 |
| … throughout | 0 | +2 | +14 | +14 |
| No packing | +6 | +1 | +7 | +10 |
| No teams: each worker serves one other host | +23 | +42 | +20 | −6 |
| One hop, where every leader folds the whole input | −13 | +11 | +117 | +232 |
| One hop, where leaders fold a stripe each | **−15** | +7 | +105 | +221 |

With 11 s stolen, A, B and C together gave −10, −11 and −6% at 8, 64 and 256 KiB. So we timed whole steps too, in two runs of 70 and 80 steps for each variant, with 4.2 and 0.2 s stolen:

| Change, % | A step back to back | A step's wait, at 20 a second |
|---|---|---|
| A and B | +5, −5 | +4, +2 |
| C | +3, −1 | +6, −4 |
| A, B and C | +7, −6 | +2, −3 |
| Going home even after computing | −4, −4 | +12, +1 |

- **We guessed that workers lose their homes under the load.** They do not. Of a step's 4,096 calls, 11 to 25 began away from home, and no core counted as contended.
- **B loses beside other programs.** On an overloaded Zen 5, it made waits 23% longer on 2 × 2 cores, and with A, 24% on 4 × 2. On quiet 2 × 2 cores, B and C each changed a sum by 3% at most.
- **One hop gains only at 8 KiB,** which is a ninth of `serve`'s time, so under 2% of its steps. It sends four times the bytes, which a slow link would feel. That is not worth another plan.

## Beside Intel MPI

27812652 made 750 steps in each turn, and Intel MPI 250, with the same seed. [The manual](../docs/benchmarks.md#beside-intel-mpi) now has these runs.

| | Oarlock | Intel MPI |
|---|---|---|
| Stolen, s | 2.1, 6.8, 0.9 | 0.4, 1.3, 0.1 |
| Steps a second | 27.8, 26.2, 31.0 | 26.7, 28.0, 29.7 |
| p99, ms | 1,014, ∞, 712 | ∞, ∞, ∞ |
| Failed steps | 0, 39, 0 | 123, 140, 144 |

## What stands in the way

- **Twice Intel MPI's steps is 53 to 59 a second, and bare C would make about 50,** with 2.5 ms for a step's way. It encrypts and checks nothing. So with this plan the target is past these machines' limit.
- **A p99 of 100 ms** needs the largest steps to take less than that, and to meet no queue. Ours take 74 to 97 ms before their way, and bare C's 52. The load also fills four fifths of our time or more, so there is a queue.
- **Of the gap to bare C,** the cipher, packing and the frames' checksums are 18, 63 and 210 µs of a mean core's time at 8, 64 and 256 KiB. The gap is 105, 180 and 479, and the slowest core takes 1.5 to 1.9 times the mean.
  So they explain about a third of it at 8 KiB, half at 64 and two thirds at 256. The rest is not the hardware's: two cold interpreters for each core, the slots' checksums, and frames that bare C reads straight into shared memory. We did not time those apart.
- **On 2 × 2 cores** the gap from 64 KiB up is the cipher and packing. [Wider AES-GCM](fewer-instructions-in-a-sum.md#what-is-left) is the lever there, and OpenSSL has none for this processor.
