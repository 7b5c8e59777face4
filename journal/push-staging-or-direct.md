# Staging buffers against reading the sender's memory

## Problem

The first push, 1 MiB chunks over up to 16 sockets, moved 5.1 GB/s to one local worker and 6.4 to eight. The targets
are 18 and 33.

## Options

All were measured on an otherwise idle 32-core EPYC virtual machine, into fresh memory, with 8 workers. Each figure is
the median of 3 to 5 pushes in one run, and the runs were spread over three such machines, so gaps under about 15% mean little. *Seated* means that each lane's
two threads are confined to processors of their own.

| Design | Lanes | Span | Seated | 2 GiB to one, GB/s | 512 MiB to each, GB/s |
|---|---|---|---|---|---|
| Sockets | 16 | 1 MiB | no | 5.0 | 5.5 |
| Sockets | 16 | 1 MiB | yes | 6.3 | 7.2 |
| Sockets | 16 | 8 MiB | yes | 10.9 | 12.0 |
| Staging | 8 | 2 MiB | no | 6.1 | 5.9 |
| Staging | 8 | 4 MiB | no | 8.0 | 9.3 |
| Staging | 12 | 1 MiB | yes | 5.1 | 5.2 |
| Staging | 8 | 2 MiB | yes | 7.6 | 8.0 |
| Staging | 7 | 4 MiB | yes | 8.8 | 9.3 |
| Direct | 8 | 2 MiB | no | 6.4 | 5.8 |
| Direct | 8 | 2 MiB | yes | 8.6 | 8.9 |
| Direct | 16 | 8 MiB | no | 10.0 | 8.5 |
| Direct | 16 | 4 MiB | yes | 12.7 | 13.2 |
| Direct | 16 | 8 MiB | yes | 14.3 to 15.5 | 14.4 to 16.9 |
| **Direct** | **16** | **16 MiB** | **yes** | **16.6** | **16.7** |
| Direct | 16 | 32 MiB | yes | 13.2 | 9.4 |

*Staging* copies each span into reused shared memory and out again, checksumming during both copies. *Direct* sends
an address and a checksum, and the worker calls `process_vm_readv` and then checks. Commit f110033 has all three,
chosen by `OARLOCK_PUSH`, and 225b726 removes staging.

## Why direct won

Every design is bound first by spans a second, not bytes. A span takes the GIL about four times at each end, and
staging's times fit 120 µs a span plus 83 µs a MiB, however many lanes there are. So spans must be long. Staging pays
for long spans with memory: 7 lanes of two 4 MiB slots already take 56 of the 64 MiB allowed. Direct reads and sockets
pay nothing.

Containers and Yama may forbid direct reads, which seemed a reason to keep staging. But sockets with long spans beat
it too, so they are the fallback. A stripe that cannot be read, or that fails its checksum, is sent again on its
socket, and the session stops lending. That also covers a push that is given up while a worker still reads it.

Staging was better at one thing: 37,000 named arrays, at 5.1 GB/s against 3.0 with 1 MiB spans. Its trick was kept.
Small arrays are joined by `pwritev` into a memory file, which needs no GIL.

## What limited it then

Both local targets were missed: every byte was read from memory three times, and landed in a page that the kernel had
to clear first. [push-in-cache.md](push-in-cache.md) moves the loop into C, which makes short pieces affordable.

## Wrong guesses

- That fused copies in cache-sized slots would win. The hand-overs that short slots need cost more than the cache saves.
- That the scheduler would spread the lanes. Seating alone gained 25% to 70% for direct reads.
- That more lanes would help short spans. 12 lanes matched 8.
