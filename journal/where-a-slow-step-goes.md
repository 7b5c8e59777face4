# Where a slow step goes

## The problem

With TLS in the workers, `serve`'s median on 2 hosts of 8 cores is 1.3 times Intel MPI's, and its p99 1.6 times. We guessed at rare events: a relay on a worker's core, BBR's probes, or slow wake-ups.

## The timeline

Every rank read the clock before a step and after each of its sums. The guess was wrong: **the slowest steps are simply the largest.** Medians in ms, from 400 steps:

| Batch | Wait | To the first worker | To the last | First sum | The other 63 | 63 times their median | Reply |
|---|---|---|---|---|---|---|---|
| 1 or 2 | 8.5 | 0.6 | 0.3 | 0.3 | 6.5 | 5.6 | 0.9 |
| 24 to 32 | 28.1 | 0.9 | 0.6 | 0.8 | 23.8 | 22.0 | 1.4 |

The five slowest had batches of 22 to 30. A clock after each step of the plan then gave these µs for a sum of 256 KiB, on Zen 3:

| Post | Wait | Check and fold | Pack | Encrypt | Send | Wait | Read | Decrypt | Unpack and add | Post | Wait | Collect | Whole |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 29 | 13 | 43 | 16 | 21 | 18 | 8 | 9 | 18 | 12 | 3 | 45 | 24 | 291 |

So 64 such sums take 19 ms, which is Intel's whole p99 on that processor. Three passes through memory take 96 µs, the cipher 39 and the kernel 27. With nothing else, and 2.9 ms for the command and its reply,
a step would take 13 ms. That is this design's roofline here. Waiting for the slowest of 16 cores adds 66 µs a sum, and is the largest part that is not work.

## What we tried

One session took the variants in turn. µs a sum:

| | 8 KiB | 256 KiB |
|---|---|---|
| As it was, but with Reno | 78 | 291 |
| BBR | 75 | 280 |
| No packing | 77 | 335 |
| Two hops | 103 | 304 |
| Ordinary stores into slots | 72 | 377 |
| Spinning on the read, and not on `poll` | 67 | 286 |
| In a second session, with finer stripes | 71 | 313 |
| … spinning on the read | 66 | 309 |
| … folding before the checksum, in strips of 2, 8 or 32 KiB | 69 to 70 | 308 to 317 |

None was kept. Spinning on the read gained nothing at other sizes, and as tried it never sleeps.

**Packing was the one clear waste.** It copied each block to the stack and then read it with wider loads, and each block waited for its own exponent. Alone, 4,096 of the benchmark's sums took 4.5 µs with AVX2.
Reading in place made that 2.0, and finding the exponents in a pass of their own 1.4. Sums of random activations went from 5.7 to 3.0. With AVX-512, compiling for all of `x86-64-v4` took packing from 1.3 to 0.85,
and unpacking from 1.7 to 0.45. In the sum above, packing went from 16 µs to 8. The bytes are the same.

## What else we tried

Each is by itself, against the same session's other turns, as a median step.

| Change | Result | Kept |
|---|---|---|
| [Checking and adding in one pass](one-pass-over-a-slot.md) | 6% off the largest steps on Zen 3, and nothing on Zen 5 | Without AVX-512 |
| Spinning for 2 ms after an answer, behind a relay | Back to back on 2 × 8 Zen 3 cores, batches of 2, 3 and 8: from 7.4, 8.3 and 10.9 ms to 6.8, 7.2 and 9.9. On 2 × 2, 1 to 4%. | With a core each |
| Collecting from whoever is ready | 2 to 6% alone, but nothing on top of the one pass: 24.1 ms against 23.9. The last member to post still has all to collect. | No |
| Spinning on the read, 40 times | 25.2 ms against 25.4 | No |
| Two chunks in a pipeline, so that folding overlaps sending | At 10 Gbit/s, 30.1 ms against 30.7 for batch 30, and 26.1 against 22.8 for batch 22. At 1 Gbit/s, 141 against 143. Four chunks took half as long again on Zen 5. | No |
| A native `allreduce` with one Python frame around it, and not four | 4 to 6% on 2 × 2 Zen 5 cores, and 1% on 2 × 8. With no frame and no check at all, 10 to 13% and 3%. | No |
| Leaders that yield only to a member whom they wait for | Nothing on 2 × 2 | No |

The spin was the surprise. A host whose workers have a core each counted as crowded by their own sums, so they slept between steps. Staying awake also made the sums after it 5 to 9% quicker.

A step's way there and back has no one cause. For batch 4 on a busy Zen 5, in µs: 350 until a relay wakes, 250 more until the first worker starts, and 400 until the last has.
Then 220 until the relay wakes, 170 for it to send, 195 to wake the controller, 110 to read, and 240 to reach the callbacks' thread. All of it is wake-ups, and code that the sums have pushed out of the caches.

So every part that is left is worth a few percent, and the gap to Intel MPI is larger than all of them together.

## What it all cost elsewhere

71233f4 (0.6.0) and 017f0bc took three turns each on a quiet machine. Cells are the range in ms, for a step back to back with rewritten inputs unless they say otherwise.

| | 0.6.0 | 017f0bc |
|---|---|---|
| One host: 3, 13 and 64 workers | 2.5-3.2, 4.5-5.4, 20-41 | 2.5-2.7, 4.5-4.7, 18-20 |
| 8 workers on 2 cores; on 8 cores beside two busy loops | 10.7-11.6; 7.1-21.6 | 9.8-10.3; 6.0-6.3 |
| Two uneven hosts with TLS: 3 and 13 workers | 26-37, 28-33 | 15-17, 10-11 |
| Two hosts, plain: 13 workers; 16 on 2 cores each | 9.2-10.8; 17-21 | 8.1-9.5; 15-18 |
| 10 Gbit/s: TLS, plain | 30-37, 12.2-12.6 | 14.1-14.4, 12.2-13.0 |
| 1 Gbit/s: TLS, plain | 57-58, 54 | 55-59, 54-55 |
| A 512 MiB sum: one host; two, plain | 228-244; 650-747 | 204-283; 585-715 |
| `serve` on loopback, p99 of 150 steps | 25.0-25.6 | 22.6-25.4 |
| A 64 MiB fetch: one host; two, plain | 16-31; 33-39 | 17-27; **40-44** |
| … just after another stream's command | 21-34; 34-47 | **40-46; 55-71** |

The last row is the price of [streams taking turns](bulk-traffic-gives-way.md). For the one before it, a session's only stream now gets few receipts. Two turns then took 30 and 49 ms against 30 and 42, which settles nothing.

## The slowest steps, once more

In 750 steps at b039b3b, on 2 × 8 quiet Zen 3 cores, the median was 10.7 ms and the p99 32.4. The 14 slowest all had batches of 22 to 32. Their sums took 25 to 37 ms, and the way there and back 3 to 8.
Five were the first of their size, whose first sum took 1.2 to 4.7 ms where 0.7 is usual. So the p99 is still the cost of 64 large sums. These are medians of 80 steps of batch 30, in one session:

| Change | Wait, ms | Why it was not kept |
|---|---|---|
| None | 25.4 | |
| Spinning between steps | 23.6 | It keeps all 16 cores busy. |
| Going home in every wait, even with a core each | 24.3 | Not timed beside other sessions or programs. It is the one to try next: 13% of sums began away from home. |
| Short polls, even with no core to spare | 25.1 | Within the noise |
| Reno, at the workers and the controller | 25.3 | The same |
| Ordinary stores for the result | 26.0 | No gain |

With 64 workers on 8 × 4 cores, a step's sums took a mean of 43 ms, against 32 to 35 with no small commands. The driver's own wake-ups cost nothing that we could see, and batches of 20 ms in place of 5 gave 40.
So the time is lost inside the sums, while the controller and the relays share the workers' cores, and most of it does not follow the number of batches.

## Under a hypervisor that steals time

We have no quiet run of 2 × 8 cores with all these changes. Three tries fell on a machine whose cores waited 490 to 1,300 s in all for their host, and two did not finish in 140 s.
In the third, 714 of 750 steps failed with TLS, plain had a p99 of 1.8 s, and Intel MPI 0.33 s. They ran in turn, so the steal may have differed, but we seem to suffer more than Intel does.

On 2 × 2 cores, one quiet round gave 56 steps a second with TLS, 71 plain and 45 for Intel, with a p99 of 65 and 41 ms for the first two. Two rounds under steal gave 5 and 12 with TLS, against Intel's 15 and 36.
[A later entry](sleeps-that-cause-more-sleeps.md) has the likely cause, and its fix.
