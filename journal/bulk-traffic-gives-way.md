# Bulk traffic gives way to steps

## Problem

On the rack with TLS, the p99 of `serve` was 28 ms quiet, 98 beside a 384 MiB fetch on another stream, 502 beside pushes and 1,389 beside large arguments. The target is three times quiet.
`oarlock bench beside` repeats these runs. Unless a figure says otherwise, it is from a quiet 32-core Zen 3 virtual machine, and from one run of 20 to 150 steps, so a p99 is close to the worst step.

There were three causes.

- **Cores.** Eight workers fill a host's eight cores, and each of a step's 64 sums waits for the last of them. A push between hosts used 16 connections whatever else ran. On hosts of 2 cores, one fetch took the median step from 18 ms to 257.
- **Queues.** All replies share one link. A small one waited behind the relay's 4 MiB, a ring of 1 MiB for each worker, and the sockets' buffers. At 1 Gbit/s, an empty call took 48 ms beside a fetch, against 0.7.
- **A lock.** The controller's loop decrypted and copied replies under the results' lock, and took it again before a waiting caller had woken.

## Options

| Option | Verdict |
|---|---|
| Idle priority for transfers | [Tried before](pushes-leave-cores-to-steps.md). A starved thread may hold the GIL. |
| A fixed rate | Not built. It must be tuned to the link, and still meets every step. |
| Only narrow a push to two connections | Not enough. On a busy machine with 6 workers, the median step went from 19 ms to 54 beside pushes. With pauses too, it went from 18 to 24. |
| Pause in the controller while a result is awaited | Not built. It would stop a pipeline from pushing one argument while it computes on the last, and it cannot pause hosts that read from each other. |
| A connection of its own for large replies | Not built. It would raise a fetch's rate as well, but needs its own failure detection. |
| **Workers pause between chunks while a command makes collectives** | Chosen. Every transfer of a session has a worker at one end, and the status table already shows what it needs. |
| **A window for each stream on the link of replies** | Chosen, with receipts from the controller. Socket buffers cannot be sized to a round trip beyond the system's limits. |

A pause is bounded by the time that the transfer has worked. The first bound was three times that. With a backlog of steps, two senders then disturb half of all the time, and on a busy machine the backlog seemed to last.
It is now seven. The two were not compared on a quiet machine.

## Results

The p99 of a step in ms, before and after. The two are from different virtual machines of one kind. [The manual](../docs/benchmarks.md#steps-beside-bulk-traffic) has the settings.

| | Quiet | Fetch | Gather | Push | Scatter | Argument |
|---|---|---|---|---|---|---|
| The rack | 28, 32 | 98, 37 | 249, 60 | 502, 39 | 218, 38 | 1,389, 47 |
| 10 Gbit/s | 36, 38 | 95, 33 | 271, 52 | 141, 43 | 98, 46 | 531, 42 |
| 1 Gbit/s | 143, 147 | 217, 122 | 402, 152 | 299, 165 | 151, 142 | 374, 168 |
| Hosts of 2 cores | 59, 48 | 370, 62 | | 8,312, 68 | | 9,035, **192** |
| Local | 13, 13 | 20, 10 | 51, 15 | 45, 37 | 42, 20 | 53, 27 |
| An empty call on the rack | 1.3, 1.9 | 65, **7.1** | 91, **11** | 76, **8.2** | 86, 4.6 | 44, **6.6** |
| GB/s on the rack | | 0.47, 0.27 | 0.40, 0.51 | 1.15, 0.69 | 1.57, 0.75 | 0.66, 0.50 |
| GB/s, local | | 2.4, 1.1 | 2.2, 2.3 | 4.9, 2.9 | 6.8, 4.5 | 2.0, 1.6 |

Alternately on one machine, twice each: beside a fetch, 78 and 89 ms became 35 and 30, and beside pushes 209 and 182 became 35 and 31.
A local swap of 256 MiB shards went from 6.7 GB/s and a p99 of 39 ms to 4.7 and 22.

Beside a local gather on a busy machine, freeing the lock by itself took an empty call's median from 5.2 ms to 0.9, and its p90 from 48 to 2.7. The window was not measured by itself.

One more set of runs, with the bound at three, fell on a machine that lost up to four cores to its hypervisor. There quiet steps at 10 Gbit/s had a p99 of 214 ms, and fell behind by 0.8 to 4.9 s beside any traffic. The run with no limit timed out.

## A step's own values

At first, size alone decided what pauses. So a step that returned 8 MiB of logits paused for another stream's steps. Raising the size for all values would let a swap of many small weights disturb steps again.
Instead, an argument or result does not pause if its own stream has just made a collective. A bound of 64 MiB limits the harm of a wrong guess, as after a warm-up.

These are the median ms of 21 steps of 8 sums on 2 workers, beside another stream's gapless steps. The machine was busy, and its load changed between the two sets.

| | Result, local | Result, on the rack | Argument, local | Argument, on the rack |
|---|---|---|---|---|
| No pauses; by size alone | 17; 130 | 45; 120 | 54; 87 | 76; 287 |
| No pauses; **by the stream's collectives,** twice each | 15, 15; 11, 13 | 18, 21; 20, 31 | 22, 27; 17, 27 | 20, 36; 30, 39 |

## What is left

- The bold figures are over three times quiet. An empty call makes no collective, so nothing pauses for it. At 1 Gbit/s its floor is the window's 384 KiB, or 3 ms, and it takes 3.7 beside a fetch.
- An agent cannot see steps. So its copies of saved values do not pause, nor does what it serves to another session. Nor does a worker pause for a neighbouring session.

## Pushes under TLS

The target is 1.25 times plain's time. The guess was that the cipher or its copies were the limit. But 16 senders kept under four cores busy: each connection stood idle after every 4 MiB, until the answer had come and its thread had the GIL.
Seconds for 2 GiB to one worker, and for 128 MiB to each of 16, as the best of three pushes:

| A run's length | TLS | Plain | Ratio |
|---|---|---|---|
| 4 MiB | 0.82; 0.67 | 0.64; 0.60 | 1.3; 1.1 |
| **Up to 32 MiB** | 0.29; 0.24 | 0.18; 0.17 | 1.6; 1.4 |

So both are about three times as fast, and the ratio still misses. One worker takes 2.0 s of CPU time to receive 2 GiB under TLS, against 1.2 plain. On its host's 8 cores the roofline is thus 0.25 s against 0.15.
In a profile on Zen 5, copies in user space took three quarters as long as AES itself. Those through OpenSSL's memory buffers are the next thing to remove. Longer runs were not tried between real hosts.

## A holder's review in tests

Tests that count the controller's bytes put off the review of slow holders. That hides no fault. With the usual 3 s, the eight such tests of holders that were run passed. With 0.02 s, four failed. Each
had right values, and 4 to 32 MiB more from the controller, as the manual says of a slow holder. The review has three tests of its own.
