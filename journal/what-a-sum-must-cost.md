# What a sum between hosts must cost

## The problem

Where workers share cores we wanted twice Intel MPI's steps, and with a core each a quarter more. We counted the least that a sum needs, to see which gap a new design could close.
All figures have TLS and rewritten inputs, on hosts in network namespaces. [sums-in-turns.patch](sums-in-turns.patch) has the harness, the clocks and the variants that lost.

## The count

For one core with four workers, on 2 hosts of 2 cores, and an array of S bytes:

| | The least | Ours |
|---|---|---|
| Context switches | 4, or 3 if the leader rotates | 15 at 8 KiB, and 30 to 80 at 256 |
| System calls on the link | 2 | 3, or 5 with [lent pages](lending-pages-to-a-socket.md), and the polls |
| Bytes posted | 4 S, with the result | 4 S |
| Bytes folded | 4 S, once | 4 S, once; twice before [one pass](one-pass-over-a-slot.md) |
| Bytes collected | 3.5 S | 3.5 S |
| Bytes on the link, each way | S/2 | 0.52 S for the benchmark's integers |

Switches looked like the gap. **They are not.** A waiter that yields only to a member whom it waits for brought them to 4.8 a core, and a sum changed by −1.1, −0.2 and −0.4% at 8, 32 and 128 KiB on a busy Zen 4.
With 4 hosts and two workers a core it was −1.1, −0.2 and −1.2%. The extra switches all fall in time when the core has nothing else to do. It would delay other groups and streams, so it stays out.

In bare C, four processes on a core pay 1.7 µs for a turn by `sched_yield`, and 2.9 to 3.4 by futex, so direct hand-offs by futex lose. A real turn costs about 5, since each worker comes back cold.

We did not build these:

- **Whoever arrives last does the work.** That saves one switch in four, or 5 µs. But a TLS session belongs to one process, and neither host knows who was last on the other, so each would need a link to every remote member and would poll them all.
- **A member folds its own input while it is hot.** The running sum is float32, so it reads and writes 8 bytes an element, where posting and folding move 4. And the fixed order allows it only on a host's first core.
- **A native call.** Our Python and checks take 1.5 µs when hot, of which one frame fewer would save 0.15.

## Where the time goes

A leader's median µs on a quiet Zen 3, which has no AVX-512. The last two columns are 64 workers, where a sum takes two hops.

| Hosts × cores, KiB | 2 × 8, 8 | 2 × 8, 256 | 2 × 2, 8 | 2 × 2, 256 | 8 × 4, 8 | 8 × 4, 256 |
|---|---|---|---|---|---|---|
| Python, and rewriting the input | 8 | 26 | 9 | 25 | 18 | 122 |
| Post, and collect | 2 | 42 | 2 | 22 | 7 | 104 |
| Fold, pack, unpack and add | 6 | 41 | 5 | 115 | 5 | 111 |
| Encrypt and send | 20 | 43 | 22 | 127 | 73 | 241 |
| Read and decrypt | 8 | 27 | 9 | 76 | 26 | 140 |
| Waiting, and teammates' turns | 18 | 82 | 67 | 228 | 115 | 753 |
| **Whole** | 68 | 270 | 125 | 629 | 289 | 1,648 |

- **Small sums are frames.** A bare swap of 4 KB takes 15 to 22 µs, and ours 28 with TLS. With 8 hosts, three sends and three reads in a row are the least.
- **With 64 workers, large sums are memory.** The benchmark's own copy of 256 KiB takes 120 µs there, against 26 with 16 workers. By our count a sum moves 115 MB in all, which is 70 GB/s.
- On 2 × 2 cores most of the waiting is the three teammates' own work.

## Other plans

The median change in a sum, in percent, on the same Zen 3. None was kept.

| 8 hosts of 4 cores, KiB | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| Every leader reduces its host's whole part, which saves a round | −11 | +5 | 0 | +2 | +2 | +1 |
| Always eight owners | −4 | +22 | +3 | +2 | +16 | +3 |
| Always four | +1 | 0 | +2 | +10 | +4 | +7 |
| Stripes, and not pairs | +63 | +85 | +50 | +83 | +34 | +2 |

Where a variant makes the very same plan, as eight owners do from 64 KiB up, the table shows its own noise.

| 2 hosts of 8 cores, KiB | 8 | 16 | 32 |
|---|---|---|---|
| Stripes of 2 KiB, so that each is one packet | +1 | +2 | −1 |
| Stripes of 16 KiB | +10 | +15 | −3 |

We also guessed that waiters slow the workers on their sibling hyperthreads. Gentler waiting gained nothing:

| 8 hosts of 4 cores, KiB | 8 | 32 | 64 | 128 |
|---|---|---|---|---|
| Yielding only to a member who is awaited | −3 | +2 | 0 | +2 |
| 24 pauses between looks | −2 | +4 | −1 | +6 |
| Both | +4 | +6 | +1 | +8 |
| Followers that sleep | +5 | +7 | +7 | +8 |

## Where that leaves `serve`

2c25edaf on a quiet Zen 3, with rewritten inputs. Cells are p50 and p99 in ms; steps a second; and cores. Each is one run. Intel's last two lasted 3 s, on other inputs.

| Hosts × cores | Oarlock | Intel MPI |
|---|---|---|
| 2 × 8, 750 steps | 9.8, 26.4; 96; 16.2 | 8.8, 22.0; 126; 17 |
| 2 × 8, 375 steps | 8.3, 21.4; 126; 16.3 | 8.1, 19.1; 144; 17 |
| 2 × 2, 750 steps | 16.3, 56.4; 58; 2.6 | Falls behind; 35 and 39 in two settings; 4.8 |
| 8 × 4, 64 workers | Falls behind; 23; 31.7 | Falls behind; 27; 31.9 |

No target is met. That processor runs OpenSSL's older AES code, and sums of 64 workers are bound by frames and by memory. The controller also shares their cores, and each of its turns holds up all 64.
