# Shortening a step's way

**The problem.** [The way out and back](the-way-out-and-back.md) took 1.07 ms for 8 KiB and 2.05 for 256 KiB, against aims of 1 and 1.5.

Traces of system calls showed two things. The controller wrote to its hosts in turn, at about 290 µs each for 256 KiB, since each link has its own key. And for 8 KiB, cold Python was still the largest part:
about 90 µs from `fetch()` to its write, 200 from a reply's arrival to its callback, and 170 in a worker.

## What was built

- **Helpers write a large batch** (`native/crew.c`). Up to seven threads, which need no GIL, take the hosts that the caller has not come to. They start after a session's fifth batch of 48 KiB.
  [The earlier try](a-second-writer.patch) woke the I/O thread through a timer, and that needed the GIL before it could help.
- **A usual reply is settled natively** (`native/settling.c`). It has the only copy of what a request waits for. A failure, a change in doubt, or a request with inputs goes back to Python.
- **A future** that has succeeded is read without its lock, and the callbacks' thread makes fewer calls. A context manager made from a generator had cost each fetch nine.
- **A worker makes a plain `call` natively,** as it did a `send`. For both it reads its stream's slots by offset, finds a module's function in its dict, and reads small integers without `marshal`.
- **A worker maps its ring 512 KiB ahead** while it waits, so the first lap's page faults are off the way. That was not timed by itself.

## Each change by itself

A shared machine's runs differ by more than any of these gains. So one build had a switch for each, which followed a hash of the clock, and so flipped in all processes together every 17 ms.
The figures are a quantile regression, at 0.3, over 3,200 light steps of each size: µs, with one worker on each of two hosts with TLS, on a crowded Zen 4.
The helpers cannot touch 8 KiB, so their figure there shows the noise, of about 30.

| | 8 KiB, out and back | 256 KiB | Kept |
|---|---|---|---|
| All off | 540, 484 | 1,157, 892 | |
| Helpers | -28, -22 | **-242**, -39 | Yes. A run with longer periods gave -120. |
| Batches of 1 ms on a crowded host | -49, -8 | -28, -7 | No: five times the wake-ups |
| A worker copies a command while it arrives | -5, +10 | -6, +21 | No |
| TLS in pieces of 64 KiB, not 128 | +21, +8 | +9, +12 | No |
| Waking the callbacks' thread at a reply's first bytes | 0, +14 | +2, +6 | No |
| That thread spins until the GIL is free | +2, -20 | -6, -28 | No: only Python 3.11 shows that |

[shortening-the-way-trials.patch](shortening-the-way-trials.patch) has the last five and the switches, for 843e50744. We had expected 50 µs from each of the three that gained nothing.
The last worker to start is the one whose core the relay took, and it cannot copy while the relay reads.

A small command, run warm from a backlog, went from 660 ns to 465, of which 200 are its function. Reading integers directly was 75 of that. Those are the best of 25 runs, in two tries, and the first try's were 996 and 480.

## All together

`benchmarks/hops.py` with 16 workers, in three alternating runs on a 32-core machine, as µs. Before is f4bf3828e, and after has other changes of the same day, to sums and to spinning.
Other benchmarks ran on 12 of the cores, and the host stole time in the first pair. So compare the columns, and not these figures with the 1.07 and 2.05 above.

| The way | Before | After |
|---|---|---|
| 2 hosts of 8 cores, 8 KiB | 1,818, 1,231, 1,243 | 1,339, 1,130, 1,207 |
| … 256 KiB | 3,278, 2,460, 2,482 | 2,601, 2,242, 2,395 |
| 2 hosts of 2 cores, 8 KiB | 8,324, 2,983, 2,274 | 2,171, 2,210, 1,835 |
| … 256 KiB | 3,771, 3,476, 3,084 | 3,256, 3,368, 3,216 |

**That is 3 to 9% in the quiet pairs, so neither aim is shown to be met.** The helpers gained far less here than above: the last worker still starts 440 to 480 µs after the first, where it was 560.
Why is not known. One guess is that Linux wakes a helper on its caller's core. Of what is left, 120 µs are the driver's late wake-up, and 110 to 150 its own check of the result.

## Where workers share cores

Cores used under 20,000 commands a second, with steps of 8 and 256 KiB in turn. "Between steps" is all of the workers' time outside a step's function, so it has the small commands, their wake-ups and any spinning.

| | Controller | Relays | Between steps | In steps |
|---|---|---|---|---|
| 16 workers on 4 cores, a step every 60 ms: before | 0.27, 0.28, 0.23 | 0.06, 0.06, 0.05 | 0.68, 0.57, 0.51 | 2.28, 2.02, 1.88 |
| … after | 0.24, 0.26, 0.25 | 0.06, 0.06, 0.06 | 0.49, 0.48, 0.46 | 1.96, 1.87, 1.75 |
| 64 workers on 32 cores, every 100 ms: after, one run | 0.35 | 0.22 | 2.08 | 19.0 |

So all but the steps takes 14% of the four cores, and 8% of the 32. Batches of 5 ms have already cut a worker's wake-ups to about 200 a second, and in a profile the kernel had a seventh of the hosts' busy time.
The rest is the commands themselves, of which over 40% is now their function. With 64 workers a step of 256 KiB spent 99 ms in its sums and 6 on its way, so it is the sums that keep that load from holding.

## Steps beside a push

[The suspect](steps-beside-new-memory.md) was the controller's GIL. A native thread sampled its holder every 0.1 ms during `swap-tail`, with two workers on four crowded cores.
In the slowest twentieth of steps, which took 14 ms, the pushes' threads held it for about 0.3. But the caller waited 5.8 ms for a core, the I/O thread 2.3, the relays 2.3 and the workers 6.6 in all.
In a trace of the scheduler, most waits of over 0.7 ms were behind a push's thread. With turns of 4 ms for those threads, so that others preempt them, the caller's share of such long waits fell from 23% to 13%, in one run each.

**Four cores prove nothing about 32, and the run there printed nothing within its time limit.** So nothing was changed. The next trial is long turns for those threads, and short ones for the I/O thread, on a quiet machine.

## Every public call, against 0.8.0

`benchmarks/public_calls.py` has 152 cases: values from an integer to 5 MB, and collectives of 3 and 600 KB. These are times over those of a39b8d9, each from the medians of three alternating runs,
as the geometric mean and the range of a group's cases. Four workers and their controller had six cores of the machine above.

| | One machine | Two hosts, with TLS |
|---|---|---|
| `call` and `get`: plain, on one rank, in a step, from four threads | 0.93 (0.57-1.37) | 0.91 (0.71-1.36) |
| `send` | 0.79 (0.46-1.03) | 0.80 (0.51-0.95) |
| `get`, `gather` | 0.84 (0.53-1.15) | 0.90 (0.72-1.11) |
| `fetch` | 0.84 (0.60-1.17) | 0.70 (0.33-1.10) |
| `put`, `scatter` | 0.98 (0.72-1.26) | 0.87 (0.54-1.25) |
| `aio`: `call`, `send` | 0.73 (0.43-1.09) | 0.71 (0.40-1.11) |
| `aio`: `gather`, `fetch` | 0.85 (0.47-1.18) | 0.86 (0.69-1.22) |
| `aio`: `put`, `scatter` | 1.03 (0.78-1.33) | 0.91 (0.61-1.24) |
| The store | 0.99 (0.81-1.21) | **1.10** (0.95-1.22) |
| Collectives | 0.93 (0.59-1.20) | 0.85 (0.46-1.30) |
| `torch.distributed` | 0.86 (0.57-2.02) | 0.92 (0.55-1.28) |

One case's runs on one commit often differ by 30%, and once by 2.6 times. So the single cases over 1.1 are neither shown nor cleared. The worst were `dist.barrier` on one machine, `call` and `get` of an integer on one rank, and of 150 KB.
With two live sessions taking turns case by case on a crowded machine, those three were within 8%, though that trial repeated only the cases that looked worse.

- **The store between hosts** was 10 to 20% slower in both trials for `add`, and in the later turns for `get`. It is the likeliest real loss, and is not fixed.
- **A `send` that needs pickle** took 7 to 13% longer to issue, since it looked for a step block even outside any. It is level again, at 4.0 µs.

## Not built

A caller that read its own reply would save one wake-up. But a signal's handler that blocked in that read would silence a link, and the I/O thread must be kept from waking meanwhile, at two system calls.
The early wake-up above overlaps the same delay, and gained nothing.
