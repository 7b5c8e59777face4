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

## Not built

A caller that read its own reply would save one wake-up. But a signal's handler that blocked in that read would silence a link, and the I/O thread must be kept from waking meanwhile, at two system calls.
The early wake-up above overlaps the same delay, and gained nothing.
