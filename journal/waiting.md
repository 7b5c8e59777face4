# How long to yield before sleeping

## The problem

Sleeping in the kernel between the rounds of a reduction took 46% of the baseline's samples. MPI avoids that by
spinning for ever, which costs a core per worker and starves whatever shares the host.

## Options

Commit `49b0f58` has all four behind environment variables. "Shy" stops yielding for a while after one yield took
over 1.5 ms, on the theory that a process that never yields back then has the core.

A 16 KiB allreduce, in µs. Hogs are busy loops, standing for other sessions. One run each, on Linux 7.3.

| Machine, workers, hogs | Sleep at once | **Yield for 1 ms** | Shy for 20 ms | Shy, doubling to 1-2 s |
|---|---|---|---|---|
| 32 cores, 64, 0 | 1,112 | 178 | 153 | 194 |
| 32 cores, 64, 16 | 1,379 | 232 | 643 | 940 |
| 32 cores, 24, 16 | 642 | 66 | 67 | 63 |
| 8 cores, 8, 0 (two machines) | 180, 170 | 17, 14 | 15, 14 | 16, 14 |
| 8 cores, 8, 4 | 191, 139 | 44, 39 | 28, 32 | 28, 34 |
| 8 cores, 8, 8 | 303, 293 | 177, 136 | 395, 366 | 288, 271 |
| 8 cores, 16, 8 | 672, 894 | 388, 376 | 924, 1,112 | 870, 687 |

`serve` with 64 workers on 32 cores had a p99 of 3,150, 153, 338 and 1,353 ms in the same order.

We expected shyness to win among hogs, and it lost in every crowded case but one: one sleeper makes each round as
slow as a wake-up, which makes the others' yields long, which makes them shy too. Plain yielding stayed. Thirty
`pause` instructions before the first yield gave 5-7%; 300 lost 35% at 64 workers. Older kernels treat a yield
differently, and we could not measure them.

## Longer inside a collective

On a machine whose hypervisor was taking cores away, `serve` on two hosts fell to 18 steps a second, where spinning
MPICH kept 52. Our reading is that whenever a member lost its core for over 1 ms the rest slept, and their slow wake-ups
put everyone to sleep again in the next round. Collectives now yield for 15 ms (`19fc0cb`), once for each wait. We could
not make the hypervisor do it again. On a calmer machine, in three alternating runs:

| Yield for | 16 on 2 hosts: p99, ms | Steps a second | 64 workers: p99, ms | Steps a second |
|---|---|---|---|---|
| 1 ms | 53, 48, 40 | 90, 86, 97 | 221, 264, 173 | 11, 35, 27 |
| **15 ms** | 50, 43, 46 | 97, 105, 113 | 143, 169, 85 | 34, 41, 30 |

## Between commands

A step on a schedule ran at about half the speed of the same step back to back. We take it that a virtual processor
which idles for long loses its place and its caches on the host, but did not confirm that. `serve`, three seeds:

| Between commands | 16 on 2 hosts: p50, ms | p99 | Cores | 16 on one: p50 | p99 | Cores |
|---|---|---|---|---|---|---|
| Doze for 1 ms | 16, 13, 15 | 45, 40, 45 | 6.8 | 11, 11, 10 | 32, 33, 33 | 4.0 |
| **20 naps of 80 µs, then doze** | 14, 10, 11 | 38, 34, 40 | 7.8 | 8, 9, 7 | 32, 29, 36 | 6.1 |
| Yield for 3 ms, which under load is for ever | 8, 8, 8 | 29, 31, 40 | 16.3 | 6, 5, 5 | 22, 21, 21 | 16.2 |

Spinning is quickest, and is the very price that we set out not to pay; it was not committed. Naps are used only where
a host has more cores than the session has workers there.

## An idle worker

An idle worker used up to 1.04% of a core, against a limit of 1%, because it checked its lease every 20 ms. It has nobody to
tell of an ending, and only has to exit before it is killed, 1 s later. `oarlock bench idle`, three alternating runs:

| | CPU, % | Idle survivors of a kill have exited after, ms |
|---|---|---|
| Look every 20 ms | 0.80, 0.79, 0.88 | 24, 29, 19 |
| **Double the sleep, up to 250 ms** | 0.34, 0.35, 0.33 | 51, 112, 98 |
| Look every second, and have the mail thread exit on the monitor's notice (a prototype) | 0.28, 0.26, 0.27 | 13, 16, 12 |

What is left is mostly the two heartbeats. The prototype needs a second way for a worker to exit, from a thread that must first
be sure that no command is running, and that was not worth 0.07% of a core. A worker in a wait still looks every 20 ms. So does
one that has just had a command, which is why `close` is no slower.

## What it costs neighbours

A wait burns at most 15 ms, and only on a core that nobody else wants. Between commands a worker does not even do
that: after a `send` it *dozes* for 1 ms, without asking to be woken, so a stream of 20,000 commands a second costs
it timer wake-ups and costs the controller none. Only after a fetch or `sync` does it yield first. Under `serve`,
16 workers and their controller use about 6 cores, where 16 spinning ranks use 16.

The yield after a fetch was 200 µs at first. Waking 64 sleepers takes longer than that, so the first had gone back
to sleep before the last answered, and every round trip paid for 64 wake-ups: 1,146 µs.

## Choosing processors

Beside other work, the slowest `serve` steps took 40 to 130 ms, and in those the 16 workers were on only 4 to 11 of 32
processors. MPI pins its ranks, which we cannot do on a shared host, so we tried two softer ways. Both act when a
yield takes long enough to show that the processor is shared. Figures are p99 in ms, from alternating runs beside a few
busy processes.

| | 16 workers on 2 hosts | Left alone, in the same rounds | 64 workers | Left alone |
|---|---|---|---|---|
| Move to a seat chosen by rank (`693cecb`) | 86, 23, 65 | 17, 19, 110 | 1,714, 1,619, 285 | 180, 99, 220 |
| Move anywhere else, after a 1 ms yield | 21, 14, 15 | 15, 17, 19 | 62, 51, 98 | 82, 39, 53 |
| The same, after a 10 µs yield | 27, 19, 21 | 15, 17, 19 | | |

A seat is often where somebody else is running, and the scheduler knew that when we did not. Moving anywhere gave
nothing beyond the noise, and was not committed. Where there are enough processors, workers stay where Linux puts
them; pinning 8 or 16 on a quiet machine gained nothing.

## More workers than processors

With 48 workers on 24 processors, the fullest held three to five, and a round takes as long as that one does. Linux is slow
to move threads that are all running, and each wake-up heaps them again. So workers now say where they ran, and even themselves out.
`e467e10` has the variants. Milliseconds a `serve` step, alternating in one session:

| | Back to back | After a 10 ms pause | Back to back, beside three busy loops |
|---|---|---|---|
| Left alone | 9.1, 8.7 | 14.9, 13.4 | 9.5 |
| Pinned by rank | 7.6, 7.7 | 10.0, 8.9 | |
| Move to any processor with room | 8.0 | 9.7 | 128 |
| **Move only to one where another member runs** | 8.2, 7.7 | 9.9, 10.9 | 9.3 |

This explains why the seats failed. A processor with no member on it is usually one that Linux has cleared for somebody else,
and a yield there gives away a whole time slice.

We also let a running member fold the piece of one that was not running (`c377809`), to save one of the two switches in each sum. It
cut switches from 5.7 to 4.1 a worker, but the time ranged from 14% less to 13% more, and it was 5 to 10% slower with enough
processors. We removed it. Skipping the `pause` instructions after a yield that let someone else run gave 3 to 6%, and stayed.

## A pool of pieces

A trace of 40 workers on 20 processors showed that each half of a sum lasts exactly as long as the slowest processor works, which is 1.6 to 1.8 times the median. Half of all samples
were in yields. The earlier attempt still had every member post a second round, so each had to be switched in for that. Now a crowded island has one round: whoever is running
claims pieces from a counter and puts the results in a pool. These are µs for a sum, with the variants alternating in one session, from three sessions.

| 40 workers on 20 processors | 8 KiB | 48 KiB | 256 KiB |
|---|---|---|---|
| Each folds its own piece | 68, 57, 59 | 130, 105, 106 | 340, 324, 322 |
| A pool, with the two slots in turn | 52, 49, 48 | 115, 94, 101 | 338, 355, 375 |
| A pool, and the same slot again | 58, 51, 53 | 112, 96, 99 | 301, 326, 334 |
| The same, with a piece for each processor | 65, 56, 54 | 105, 95, 88 | 302, 325, 336 |

The last two paid for an empty round, and the last for pieces of 2 KiB at the smallest size. What we kept has neither. With 64 workers on the same processors the last row gained 9, 32 and 21%.
With a processor each, a pool was level or up to 8% slower, so it is used only in a crowd. Two more ideas gave nothing: claiming a piece early and loading it during the wait, and
spinning in place of a yield unless a late member is on this processor.

The last sum of a step also took 1 ms longer than the rest. The first worker to finish ran the small commands that had queued up, while its neighbour still had 20 µs to go. A crowded
worker now waits up to 1 ms for the others before it leaves a fetch that follows a collective. From the last sum but one to the result, the median fell from 1.2 to 0.7 ms, and the 90th
percentile from 2.2 to 0.9. A single yield gave 1.0 and 1.7.

`serve` with both changes, alternating with the commit before on a busy machine: p99 87, 75, 43 ms against 103, 111, 61; steps a second 76, 87, 86 against 55, 81, 81.

The limit: for 64 KiB a worker computes and copies for 28 µs, so two on a processor need 56, and the sum takes 90 to 130. The rest
is switching, at about 4 µs a time, and waiting for the slowest processor twice.

## Hundreds of workers on a core

512 workers on 2 cores ended with a false `StoreLost`, in 0.1.0 as well. The store and the relay had each run for 1 s of 26, and
waited for a core the rest of the time. The workers were only waiting, but a look around costs about 75 µs with cold caches,
and 512 workers looking every 20 ms is two cores.

Our first guess was the monitor, whose work grows with the square of the waiters. A wait now names fewer of the late, which did
not cure it. Nor did calming two faster polls: new workers watching for their nursery to exit, every 1 ms, and workers
whose lease had lapsed, every 2 ms, which made an overload feed itself. What cured it was looking less often, in proportion, past
32 workers a core. The session now starts in 5 to 7 s. On such a host a kill takes longer than 100 ms to be seen.
