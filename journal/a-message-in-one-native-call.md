# A usual message takes one native call

## The problem

A round trip of 16 KiB between neighbours took four to seven times Intel MPI's, and one of 64 MiB up to twice. One of 64 bytes took
nearly as long as one of 16 KiB, so the small case was Python: about 45 calls a leg, for the rules about errors, the status table and the queues.

## Options

| Option | Verdict |
|---|---|
| Steps in a collective's plan | Not built. A receive learns its shape from the message, may run beside a collective, and must be refused while it waits. |
| Move the rules, and the reports of waits, to C | Not built. They would exist twice, since pickles, sockets and queued transfers need them too. |
| **Move a message whole, or leave it alone** | Built, as a *route*. |

A route reports nothing. It looks at the next message, and consumes it only after the last checksum. After 250 µs of waiting, or at any doubt, the general path finds the link as it was.
The rules record the same for every value of a command, so Python does that once for each command. The shape left the header's pickle, so a new shape costs nothing.
`dist.send` and `dist.recv` get new bodies, as `dist.all_reduce` did. An `isend` that fits the ring is complete at once.

## The copy

Variants took turns inside one session of 8 workers, on a 32-core EPYC. Round trips, as the range of three runs:

| Writing the ring | 16 KiB, µs | 256 KiB, µs | 64 MiB, ms |
|---|---|---|---|
| Checksum, then `memcpy`, as before | 19.0-20.5 | 153-190 | 50-59 |
| One pass | 17.4-18.9 | 134-178 | 43-45 |
| One pass, past the cache | 14.6-16.8 | 73-98 | 29-34 |
| **The same, and read whole, not in strips of 1 KiB** | 14.5-16.6 | 70-94 | 28-35 |

On a second, busy machine the credit was the other way round. Reading whole took 64 MiB from 40 ms to 28, writing past the cache alone made it 46, and both 25.
Writing past the cache cost 6% at 16 KiB there. [An earlier trial](collectives-speed.md) had dropped it, after trying it only with strips.

The rest were timed on that second machine, where 16 KiB took 9 to 10 µs:

| Change | Gain, µs | Kept |
|---|---|---|
| Prefetching a frame's first 4 KiB, and not 1 | 0.3 to 0.6 | Yes |
| A plain store of the counter after the envelope | 0.2 to 0.5 | Yes |
| A first chunk of 16 KiB, and not 8 | 0.2 to 0.3 | Yes |
| Prefetching `out` while waiting | -0.2 to 0.4 | Yes |
| `prefetchw` of the next lines; spinning with the GIL held | None | No |
| Chunks of 4 KiB, to overlap the two copies | -1.2 | No |

The last was our best guess, and wrong.

## The limit

Calling the routes directly takes 1.1 µs less than the public functions. That is the Python frame which holds signals and checks the permit, and we kept it.
What remains is two copies with checksums, and the trips of a few cache lines. docs/benchmarks.md has the present figures. In runs that alternated with those, the old code took:

| Round trip | 16 KiB, µs | 64 MiB, ms |
|---|---|---|
| Arrays | 41-53 | 38-50 |
| `dist.send` and `dist.recv` | 197-278 | 41-50 |
| Tensors through `oarlock.send` | 89-142 | 36-45 |
| `dist.isend` and `dist.irecv` | 178-232 | 44-51 |
| Arrays between hosts, TLS | 163-171 | 128-135 |

Small tensors still miss 1.5 times Intel MPI. `dist.send` asks torch about a dozen questions of each, and `oarlock.send` first makes an array of it. An `irecv` is always queued, and sockets have no routes.

**A fault on the way.** A view of a freed storage has its offset as its address. The test for plain memory, which came from `dist.all_reduce`, took that for memory.
