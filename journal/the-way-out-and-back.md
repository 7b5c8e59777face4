# A step's way out and back

## The problem

In `serve`, the time between a step being due and its last worker starting, plus that between its last sum and its checked result, was up to half of a median step.
[An earlier timeline](where-a-slow-step-goes.md) had called it flat: cold Python and wake-ups, spread evenly. The aim was under 1 ms for 8 KiB and 1.5 for 256 KiB, with TLS.

`oarlock bench serve` now reports it, and `benchmarks/hops.py` times it hop by hop. Unless they say otherwise, figures are µs, for 16 workers on two hosts of 8 Zen 3 cores with TLS, on a quiet machine.

## Where it went

These are rough, from traces of single steps with 4 workers on a shared Zen 4, and some hops overlap. The limits are our estimates, from the quickest system calls and wake-ups in those traces.

| Hop | 8 KiB | 256 KiB | Limit, 8 and 256 KiB |
|---|---|---|---|
| The driver wakes late, and sends what is due | 210 | 250 | 70, of which 50 are timer slack |
| Encode the call | 70 | 110 | 10, 40 |
| Issue the fetch, and make the batch | 130 | 120 | 20 |
| Encrypt and send, for two hosts | 110 | 400 | 70, 300 |
| The relay wakes, reads and wakes its workers | 130 | 250 | 70, 120 |
| The first worker wakes, runs the backlog and decodes | 130 | 170 | 50, 80 |
| The last worker starts | 200 | 350 | 10 for each worker |
| Rank 0 writes its reply | 110 | 230 | 20, 50 |
| The relay wakes, gathers and sends | 140 | 430 | 80, 230 |
| The controller wakes, reads and settles | 330 | 180 more | 80, 110 |
| The callbacks' thread wakes, decodes and checks | 260 | 130 | 60, 110 |

A Python call takes about 5 µs here, where it takes 0.1 in a loop, since sums and idle time have emptied the caches. So a hop costs roughly its number of Python frames. A wake-up takes 30 to 70, and costs its waker 10.

The small commands alone, at 20,000 a second, took 0.23 cores in the controller, 0.09 in each relay and 0.06 in each worker. A worker runs one in 0.7 µs when it is warm, of which 0.2 are the function.
The rest is its 700 wake-ups a second, at 50 µs each. A relay's take 120, with the eight workers that it wakes.

## A native relay, or workers on the link

We kept the relay, and did not build the other. A link's TLS state lives in one process, so only one worker could read it, and while that ran a command its neighbours would get none.
A thread of that worker [was tried before](relay.md), and saved no wake-up. Workers that wrote their own replies would save the relay's hop back, about 100 µs now. But each would need a connection, and an
acknowledgement on one could overtake an error on another. A caller that read its own reply would save one wake-up, and give the links a second reader.

## What was built

- `native/executor.c` takes commands straight from the ring, and makes a plain `send` with no Python but the user's.
- `native/flat.c` encodes and decodes arrays, so a call with arrays is positional too. The flat form and its Python are gone.
- `native/batches.c` writes a batch in one step, which also made the Python that resumed a flush after Ctrl-C needless. In the relay it decrypts a large command straight into the ring.
- `LinkReader` reads a large reply straight into its payload. That had been copied three times.
- `native/outlet.c` sends a relay's usual answer in one call. It declines when replies must take turns or the link is full, and Python then gathers as before.
- Short reads and writes keep the GIL.

The first four were timed together, in three alternating runs. The host stole time in the first pair, which comes last here.

| | Before | After |
|---|---|---|
| 8 KiB | 1,573, 1,587, 2,175 | 1,191, 1,388, 1,895 |
| … the call | 89, 84, 105 | 30, 36, 42 |
| … from the call to the first worker | 520, 516, 737 | 394, 410, 525 |
| … back | 715, 692, 956 | 508, 646, 805 |
| 256 KiB | 3,195, 3,101, 4,091 | 2,398, 2,794, 2,975 |
| … back | 1,514, 1,508, 2,060 | 966, 1,116, 1,250 |
| `serve`'s median on 2 × 2 cores, ms | 17.6, 18.0, 19.0 | 15.1, 13.9, 15.1 |

That build also held sends behind a fetch, as described below. We expected the native loop to halve a small command. It went from 0.71 µs to 0.66, since the earlier loop was already native for a run of sends,
and the profile of what is left is flat. The cores that small commands take did not change.

## Each later change by itself

One build had a switch for each. These are the medians and ranges of six runs of 4 s, with one switch off at a time.

| | 8 KiB | 256 KiB | 2 × 2 cores, 256 KiB | Kept |
|---|---|---|---|---|
| All on | 1,335 (1,224-1,411) | 2,530 (2,403-2,647) | 3,068 (2,772-3,542) | |
| Without short turns for the relay | 1,382 (1,229-1,584) | 2,842 (2,585-2,990) | 3,682 (3,454-4,176) | Yes |
| Without the native answer | 1,348 (1,215-1,529) | 2,628 (2,479-2,963) | | Yes |
| Without holding sends behind a fetch | 1,269 (1,127-1,553) | 2,578 (2,423-3,095) | 3,056 (2,858-3,462) | Yes |
| Without Reno in place of BBR | 1,273 (1,199-1,491) | 2,543 (2,412-2,644) | | No |
| Without a second thread to write | 1,293 (1,151-1,488) | 2,536 (2,459-2,807) | | No |

**Short turns** were the surprise. A trace showed a relay that had been woken, and then waited 750 µs behind a worker that spun and yielded. Since Linux 6.12, a thread that asks for short turns takes the core when it wakes.

**The native answer** takes 35 µs off the way back for 8 KiB, and 80 for 256 KiB. That is within the runs' spread, but it was quicker in four of six pairs for the first, and in all for the second.

**Holding sends** does nothing for the way, and is for the sums. While a result from all workers is due, later plain sends cannot start anyway, so they wait in the controller for up to 25 ms and no relay wakes inside the step.
The sums of a 256 KiB step took 40.8 ms against 46.7 on 2 × 2 cores, and 23.7 against 25.4 on 2 × 8. The ranges overlap. Any other command, and any command of another stream, releases them.

**A second thread** wrote a large batch to some hosts while the caller wrote to the others. [a-second-writer.patch](a-second-writer.patch) has it. We guessed that it would save one host's 300 µs.

A call in a `step` block was copied once more on each worker, to take its wrapping off. It is now placed so that the rest is aligned: 110 µs in place of 235 for 780 KiB, and 420 in place of 670 for 4 MiB, on the shared Zen 4.

**A lone command waits for its fetch** if the last one's came within 300 µs, so that they share a write. Taking turns in one session on a crowded Zen 4, a lone round trip took the same time, and 623 µs of the
controller's CPU in place of 660. A wrong guess holds one command for a batch's time.

## What it cost elsewhere

Only a crowded Zen 4 was free for this, with 4 workers. These are the quickest of four runs, in µs, before the changes and after the native answer.

| | One host | Two, with TLS |
|---|---|---|
| A round trip | 57, 40 | 167, 169 |
| 20,000 sends | 81,800, 77,900 | 46,300, 48,600 |
| 3,000 sends with a keyword | 41,000, 27,300 | 22,700, 17,300 |
| A call with 780 KiB | 382, 311 | 1,436, 1,191 |
| A fetch of 64 MiB | 19,700, 18,800 | 39,100, 53,500 |

The last ranged from 37 to 290 ms for old and new alike, and each process's CPU time for it did not differ. It needs a quiet run. An idle session uses the same CPU time as before.

## What is left

With workers that keep their cores between steps, and fetches that are issued natively, `serve` gave 1.07 ms and 2.05 at 2c25edaf. So the way is still over its aims. For 8 KiB, the largest parts are the Python of `fetch()` before its write, the spread of the workers' starts, and the two threads that a callback needs.
For 256 KiB they are the passes over cold memory: the frame, TLS's buffers and the kernel's new pages, for each host in turn. The table of single changes came before workers kept their cores between steps,
and had the page faults described below, so the second writer deserves another run. The worker's fetch is still eleven Python calls, worth about 20 µs.

## What misled us

- **The ring's first lap.** Each worker takes five page faults for a 256 KiB command, 100 µs in all, until 16 MiB have passed. That was most of each 4 s run above, and is a tenth of a run of 30 s. `hops.py` now goes round once first.
- **A shared machine.** Its figures for one build ranged from 1.3 to 150 ms. Only traces of its quicker steps were of use.
- The sanitizer's assertions found that a function's head, which is a `bytearray`, was measured as `bytes`. The two happen to keep their size in the same place.
