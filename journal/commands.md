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
wakes nobody.

## Encoding

Pickle looked cheap in a loop. Once every 40 ms, with cold caches, it made issuing a step take 0.45 ms. Numbers, text,
refs and contiguous arrays went through `marshal` instead: 0.12 ms, and the median step fell from 4.0 to 3.3 ms.

We also raised glibc's thresholds in the controller, to stop it mapping each step's buffers afresh. The median step was
3.9 ms without that and 4.1 with it, and after 72 sessions the controller held 170 MiB, against 74. It was removed.

A function is sent once only if everything that it captures is immutable, and is checked by identity before each use.
Caching by function object alone would silently use a notebook's old globals.

## A step's wait outside its body

All figures from here on are from 24 cores of a 32-core virtual machine whose other 8 were busy. There the same Python
took 0.68 or 1.47 µs from one moment to the next, as we suppose when a core's other hardware thread was in use. So
compare only within a row.

We ran `serve` with a body that returns its input, and took times in every process. A step of 8 workers and 256 KiB
spent 1.5 ms outside its body, where the same calls take about 0.5 ms in a loop. After 40 ms everything is cold, each copy goes to
memory, and waking a thread takes 100 to 140 µs. No garbage collection ran at all. Of the 730 µs from the end of the body
to the callback, the worker took 160, the I/O thread 140 to wake and 200 to read, and the callback thread 100 to wake
and 130 to decode.

Overhead in µs, as median / p99, from when a step was due to its checked result. Each cell has two alternating runs of 300
steps, a third of them of each size shown. About 300 µs of each is the benchmark's own timer and check.

| Layout, batch | Before | After |
|---|---|---|
| 8 workers, 1 | 1,078 / 1,826; 1,129 / 1,745 | 844 / 1,317; 835 / 1,452 |
| 8 workers, 28 to 32 | 1,467 / 2,278; 1,428 / 2,304 | 1,072 / 2,046; 987 / 1,519 |
| 16 on 2 hosts, 1 | 1,293 / 1,992; 1,134 / 1,520 | 877 / 1,557; 1,036 / 1,495 |
| 16 on 2 hosts, 28 to 32 | 1,769 / 2,927; 1,715 / 2,434 | 1,233 / 1,777; 1,492 / 2,730 |
| 64 workers, 1 | 1,395 / 2,127; 1,394 / 2,740 | 1,261 / 6,711; 1,186 / 4,119 |
| 64 workers, 28 to 32 | 2,178 / 3,019; 2,090 / 3,177 | 1,522 / 5,846; 1,504 / 2,864 |

The tail at 64 workers was worse in those runs. In a later one it was 3.3 and 3.5 ms after against 2.3 before for
batch 1, and 3.3 and 3.0 against 4.4 for large batches. The slow steps there had one worker that started 2 to 4 ms late, and we
have not found why. Four more runs, of 400 steps, gave 1.7 to 2.4 ms.

| Design | Median, 8 workers and large batches unless stated | Kept |
|---|---|---|
| Lay frames in the ring and take them from it directly, with arrays behind the marshalled head: an argument is copied twice, where it was 7 times. Send a call at once if the last was fetched (`e17594d`). | 1,510 to 1,234 µs | Yes |
| The callback thread reads replies itself (`f833047`) | The way back, 751 to 446 µs | Yes |
| A second worker rings while the first writes the reply (`3369102`) | The way back, 411 to 350 µs | Yes |
| Wake 8 dozers, who wake the rest (`3369102`) | 64 workers: the last starts after 986 µs, not 1,181, and issuing takes 378 µs, not 1,378 | Yes |
| The callback thread yields for its reply (`60ea561`), switched on and off within one run | The way back, 349 to 253 µs; the whole step, 55 µs less. On 2 hosts the whole step did not gain. | In local sessions |
| Rouse the workers before encoding the call (`8243b99`) | The last starts 15 to 50 µs sooner | No |
| The callback thread naps for 80 µs at a time | The way back, 411 and 409 µs | No |
| The relay reads a command in one piece | 2 hosts: the last starts after 759, 725, 652 µs without, and 711, 700, 732 with | No |
| A worker yields once after a fetch, for one that shares its core | 64 workers: the way back, 421 and 474 µs without, 377 and 627 with | No |

The last three were not committed. What is left is two wake-ups in a row on one host and four between hosts, and
cold code. We suspected that woken workers were being packed onto too few processors. In the 24 large steps that we
looked at, each had one to itself.

The 20,000 small commands cost 64 workers on one host 2.3 cores (2.6 before), much of it in waking each millisecond: a doze of
4 ms would make it 1.7, but hold a lone `send` for that long. They run between steps, never during one, so we left it.
Behind a relay, which wakes its workers for each batch anyway, the doze is now 3 ms: 3.6 cores on 2 hosts, from 4.9.

## Pipelined commands and round trips

Issuing took 1.5 µs, in three Python calls, a lock, and two native ones. A round trip was three commands (free, call,
fetch) and a tracked request. We built three things:

| Design | 8 workers, against 502,000 sends a second and 16.9 µs in the same minute |
|---|---|
| Numbering and writing in one native step, with no lock (`e17594d`) | 826,000 sends a second |
| A call that brings its own result, which the caller reads (`e17594d`) | 9.1 µs |
| Dozers keep off the writer's cache lines (`4f300c4`), and rings are gathered natively (`2202bb7`) | In a later run, 622,000 and 1,010,000 sends and 8.4 and 6.2 µs, with 885,000 and 8.9 µs between them for the first two alone: within the noise |

`oarlock bench commands --duration 0.3`, before and after all three, in alternating runs:

| | Sends a second, in thousands | Round trip, µs |
|---|---|---|
| 8 workers, before | 436, 347, 378, 659, 392, 421, 651 | 21.8, 27.5, 18.1, 16.4, 23.1, 22.4, 18.1 |
| 8 workers, after | 496, 608, 940, 1,020, 554, 617, 825 | 10.5, 9.4, 6.6, 7.8, 7.8, 10.1, 8.4 |
| 64 workers, before | 319, 315, 283 | 69, 58, 75 |
| 64 workers, after | 395, 382, 349 | 29, 38, 35 |

In one short run side by side we made 541,000 and 10.2 µs, and MPICH 387,000 and 6.7 µs. So at 8 workers only our best
runs meet the targets. MPICH's figures hardly moved with the machine's load, and ours, which are mostly the interpreter, did.

A call cannot know that `get` will follow, so it guesses from the last one. Only immutable results are sent unasked, since
only those are sure to equal what a later fetch would return. Their refs are freed 256 at a time, which takes
the third command off the path.

At best a send now takes 680 ns: 45 in `send`, 320 to find the function and check the arguments, 90 in `marshal`, 160 in
`issue` and 65 natively. A worker takes about 1 µs, the benchmark's own function included, and is then the limit. Its profile
is flat: 31% in the interpreter's loop, and nothing else over 5%. In a round trip the controller waits for about a quarter of the time, and the
rest is spread as thinly.

### Into C

We had held back from checking arguments in C, lest the rule for a plain value stand in two languages. It moved there whole instead.

| Design | Commit |
|---|---|
| Check and marshal a call in one native step, and let the ring unmarshal brief ones | `a712af2` |
| Find the function and check its guards in that step too | `d5f5f2a` |
| Pin a tiny result on the cache line of the counter that marks its command done, so that the caller reads one line and takes no lock. That was a seventh of a round trip. | `e7ec512` |

Four alternating runs on a slower machine of 32 cores, from before these three (`446aff8`) and after (`968fd52`):

| | Sends a second, in thousands | Round trip, µs | Chained calls a second, in thousands |
|---|---|---|---|
| 8 workers, before | 222, 634, 710, 451 | 10.9, 10.5, 8.0, 8.4 | 179, 215, 248, 240 |
| 8 workers, after | 696, 755, 717, 663 | 7.6, 6.7, 7.6, 5.2 | 143, 198, 216, 243 |
| 64 workers, before | 275, 320, 320, 312 | 4,508, 39, 38, 40 | 77, 103, 114, 104 |
| 64 workers, after | 350, 365, 353, 363 | 93, 35, 30, 34 | 89, 113, 112, 114 |

Chained calls on 8 workers lost about a tenth. We suspect the ref's finalizer, which became a native `partial` so that Ctrl-C
cannot land in it (`850c7d4`), and which is dearer to make. The first run of each was disturbed by the machine's other tenants.

In the same change the callback thread began to watch the workers' counters, in place of a doorbell. Our first rule for when to give that up was its share
of the core. But the share stays at half when the other thread yields too, and with 16 workers on about 14 free cores, steps took twice as long.
It now counts how often it has given way (`c031224`).

## Cliffs

| 8 workers, one host | Before | After |
|---|---|---|
| A round trip to half the workers, who had to wake the others and wait for them | 71 to 112 µs | 14 to 18 µs |
| The same to one worker, while another is busy | 1,078 µs | 15 µs |
| A round trip with a 256 KiB argument; with 1,000 KiB | 389; 1,979 µs | 58; 202 µs |
| Chained calls, each on the last one's ref, a second | 265,000 to 286,000 | 251,000 to 360,000 |

Past 1 MiB an argument is pushed, and the same round trip took 8 ms. Pipelined sends to half the workers did not
gain: 380,000 to 570,000 a second, against 360,000 to 580,000. Unwrapping them in the worker's loop made no difference.
Changing listeners for each of many pipelined futures cost a quarter of their rate, so the callback thread listens only
while one request is pending.

## Forgetting failures

The controller must know that a command failed for as long as a ref to it, a ref derived from it on fewer ranks, or a
request exists. A set of living refs would cost every call, and would miss a ref that its thread has not yet made. So the
worker, which sees the `FREE`, says when a failed command has no ref, and the controller sweeps those now and then.
