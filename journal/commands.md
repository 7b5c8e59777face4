# The path of a command

## Batching against latency

A command for other hosts costs a system call for each host. We could pay that at once, or hold commands that nobody
waits for until a 1 ms timer or the next fetch. Commit `1bb20a2` has both. 16 workers on 2 simulated hosts, three
alternating runs:

| | Sends a second | Round trip, µs | `serve` p50, ms | p99 | Cores |
|---|---|---|---|---|---|
| **Batched** | 293,000, 495,000, 310,000 | 426, 403, 377 | 16, 15, 13 | 35, 45, 46 | 7.3, 6.8, 6.8 |
| Each at once | 39,000, 44,000, 39,000 | 394, 385, 386 | 11, 10, 13 | 49, 31, 40 | 9.4, 9.1, 9.6 |

Batching is eight times the rate for no longer a round trip, since a fetch flushes. The surprise was the lower median
*without* it, which led to the naps in [waiting.md](waiting.md): constant traffic keeps processors awake. Between
real machines with a 3.9 ms round trip, batched commands ran at 371,000 a second to 16 workers and 281,000 to 64.

## A relay, or none

A relay process beat relaying in a worker: [relay.md](relay.md) has both.
We also measured the relay's cost, by leaving it out where that is
possible. For 8 workers on a busy machine:

| Path of a call and its result | Round trip |
|---|---|
| TCP to two relays, and back through the controller's I/O thread | 215 µs |
| Shared rings, and back through the I/O thread and the callback thread (`fetch`) | 181-187 µs |
| Shared rings, with the caller watching the workers' counters (`get`) | 25-45 µs |

So the cost is waking a sleeping thread, about 60 µs each time, and hardly the relay's copying. `get` on a local session
now wakes nobody. What is left of it is the interpreter: three commands (free, call, fetch) issued and run, and a
request tracked so that success means success on every worker. MPI's spinning round trip is a broadcast and a reduce
with no such records, and we do not match it at 8 workers.

## Encoding

Pickle looked cheap in a loop. Once every 40 ms, with cold caches, it made issuing a step take 0.45 ms. Numbers, text,
refs and contiguous arrays now go through `marshal`: 0.12 ms, and the median step fell from 4.0 to 3.3 ms.

We also raised glibc's thresholds in the controller, to stop it mapping each step's buffers afresh. The median step was
3.9 ms without that and 4.1 with it, and after 72 sessions the controller held 170 MiB, against 74. It was removed.

A function is sent once only if everything that it captures is immutable, and is checked by identity before each use.
Caching by function object alone would silently use a notebook's old globals.
