# An all-to-all crosses once for each pair of hosts

## The problem

An all-to-all linked every pair of workers. With 256 workers on 32 hosts, sharing 16 cores, the first call made 32,105 connections in 39 s, and did so again after every fault. The next took 0.27 s.
So a link costs about 19 ms of a core, and a small frame about 40 µs at its two ends together, whatever its size. The aims were 2 s, 0.1 s and under 2,000 connections.

`alltoallv` had a second cost. Its counts went round by an allgather in which each member has a link to every other host: 3,968 links at that width, and 31 rounds of shared memory.

## The design

Host *a*'s envoy for host *b* is its member (*a* + *b*) mod its size, as in [sums](one-frame-for-each-pair-of-hosts.md). 32 hosts then need 496 links.

1. A member's parts for one host already adjoin. It posts that run, and the envoy lays the host's runs end to end.
2. The two envoys swap one frame each.
3. An envoy sorts what came by receiver, and posts a run for each, which lands in the result with one copy.

A host is also its own peer, with no frame, so parts that stay on a host need no path or round of their own. The counts of `alltoallv` take the same links.
No step is new, so checksums, tags and the blame for a wait are those of sums. Nobody finishes before every member has posted.

| Question | Chosen | Not built |
|---|---|---|
| Counts change at every call | One plan over numbered spans. A cumulative sum places them (9 µs), and `place_steps` rewrites the steps, as [`fit_steps`](plans-cut-to-fit-unequal-parts.md) does. | Planning at each call, which makes some 300 steps in Python at 256 workers. Padding, which moves the longest part's size for every pair. |
| Who sorts | The envoy, by local copies | Receivers that read each part from the slot. Pieces have one stride, so one long part would make many rounds for all. |
| Which way | A model of each way's busiest member, from counts that all have. A frame counts as 32 KiB, an envoy's byte as 1.5, and the extra passes as 4 frames. | A fixed size: the best one differs tenfold between layouts. Long parts directly and short ones by envoys in one call: runs would no longer adjoin. |
| A few long parts, as in `gatherv` | If most parts are empty, the direct way has a barrier and skips them, so it links only the pairs with bytes. | |

A run that needs over 32 rounds sends the call directly, which bounds an envoy's scratch memory at 48 MiB. Eight workers or fewer on equal hosts never use envoys.

## Measurements

All are with TLS, on hosts in network namespaces, and every answer was checked.

### On a quiet 32-core EPYC

Three runs each. Equal parts are of 64 bytes. An expert step is that of `oarlock bench experts`: 16 tokens on each worker, with 8 picks each, there and back.

| On 16 cores | First call, s | Later calls, s | Connections | Expert step after the first block, ms |
|---|---|---|---|---|
| 256 workers before, on another day | 39 | 0.27 | 32,105 | |
| **256 workers** | 0.43, 0.57, 0.62 | 0.023-0.033 | 1,293 | 161-296 |
| **144 workers** | 0.16-0.18 | 0.011-0.018 | 488 | 57-82 |

| Expert step in ms, 64 workers on 8 hosts of 4 cores | Tokens of 2 KiB | 256 bytes |
|---|---|---|
| Directly | 16.0, 17.4, 24.2 | 9.3, 9.7, 9.9 |
| **By envoys** | 8.3, 8.9, 9.6 | 2.6, 3.1, 3.2 |
| Intel MPI, unencrypted, one run each: sleeping; yielding; sleeping and pinned | 10.8; 11.4; 7.8 | 8.5; 7.8; 13.3 |

The first three aims are met. Twice Intel's speed is met for small tokens, and **missed** for 2 KiB, where its best setting is 6 to 23% quicker. We did not tune its choice of algorithm.
Envoys save frames, but copy each byte three more times, and a host's busiest envoy carries a whole block. The step at 256 workers is slow for its bytes, and we have not found out why.

Both ways in one session, as median ms of five turns, direct and then by envoys. The first two layouts have a core for each worker. A star marks the model's choice where it was the slower by over a tenth.

| Hosts × workers | Mean part | Equal parts | Skewed, new at each call |
|---|---|---|---|
| 2 × 8 | 64 B | 0.21, 0.07 | 0.32, 0.31 |
| | 1 KiB | 0.23, 0.23 | 0.38, 0.48* |
| | 4 KiB | 0.33, 0.64 | 0.56, 0.88 |
| 4 × 8 | 64 B | 0.63, 0.08 | 1.00, 0.41 |
| | 4 KiB | 1.16, 0.80 | 1.86, 1.29 |
| | 16 KiB | 2.35, 3.67 | 4.21, 4.73* |
| 8 × 8, while the machine's host was busy | 64 B | 3.06, 0.33 | 4.17, 0.98 |
| | 32 KiB | 22.3, 26.7* | 35.4, 30.8 |

So with cores to spare the model stays with envoys a little too long. That costs skewed 1 KiB parts on two hosts a quarter, which a higher price for an envoy's byte would mend.

### On five cores of a busy machine

These had the lowest priority, so only figures of one row compare. The table is as above.

| Hosts × workers | Mean part | Equal parts | Skewed, new at each call |
|---|---|---|---|
| 2 × 4 | 64 B | 0.14*, 0.04 | 0.26, 0.25 |
| | 8 KiB | 0.30*, 0.21 | 0.38, 0.40 |
| 2 × 8 | 64 B | 0.40, 0.06 | 0.58, 0.40 |
| | 4 KiB | 0.88*, 0.68 | 0.98, 0.91 |
| | 16 KiB | 1.36, 1.98 | 1.83, 2.36 |
| 4 × 4 | 64 B | 0.74, 0.10 | 1.00, 0.56 |
| | 32 KiB | 2.61, 2.83 | 4.32, 3.35 |
| | 128 KiB | 10.1, 10.7 | 11.8, 15.1* |
| 8 × 8 | 64 B | 29, 4.1 | 42, 11 |
| | 8 KiB | 67, 18 | 71, 37 |
| | 32 KiB | 151, 68 | 247, 141 |
| | 64 KiB | 319*, 159 | Past 32 rounds |

The model's constants were guessed before these runs, and not fitted to them. It counts a core for each member, so it leaves envoys too early where members share cores.
Its 4 frames are right for skewed parts, whose choice costs Python time at each call, and too many for equal ones.

With 256 workers, the first call took 2.1 and 2.8 s, and later ones 0.09 to 0.18 s. There were 857 connections before it, and 1,293 after.
When one of them was killed in a loop of `alltoallv`, all 255 survivors had an error within 0.62 s. When one was stopped, they had it within 5.4 s. None saw a wrong row. That was one run of each.

With 64 workers an expert step took 127 to 211 ms directly, and 34 to 82 by envoys. Intel MPI, which encrypts nothing, had medians of 34, 52 and 54.
The load changed between those runs, so they show no lead over it. In a profile, about a fifth of the time went on yielding the cores.

## What gained nothing that we could see

At first every host took as many rounds as the busiest. Now each takes what its own runs need. An expert step of 64 workers took 34 to 79 ms before and 43 to 82 after, in two sessions each, which is noise.
It stays because it only removes waits, and the gain by itself is not known. The counts' new route was not timed by itself either.

## What is left

- **Every member gets all the counts.** At 256 workers that is 512 KiB for each call, and choosing the way takes 255 µs (35 at 64 workers, and 18 at 16). Envoys need only their own blocks' counts.
- **An expert layer's way back exchanges counts that it already knows.** `alltoallv` has no way to take them, and MPI's has.
- **Dense, large parts still link every pair,** at the old price for the first such call. The model does not count that price. Envoys that worked in chunks would need no direct way among many hosts.
- **`allgather` and the data of `allgatherv`** still take a link from each member to each host.
- The constants have not met a real network.

## Beside gloo, and what limits the expert step

`benchmarks/experts_beside_peers.py`, with 64 workers on 4 cores of a busy machine, and three seeds. Steps took 50, 68 and 60 ms here; 61, 51 and 62 under Intel MPI, pinned; and 302, 365 and 320 under gloo.
There, 144 workers took 573 ms, and a session of 256 ended with `StoreLost`: 64 workers to a core, beside other work, left its store no time.

Twice Intel's speed at 2 KiB means 3.9 ms, or under 2 ms of a core for each of the two workers on it. A worker took 3.2 ms a step, yields included, and 0.9 ms with tokens of 64 bytes.
A profile of 32 workers, which includes the untimed routing and checks, has no one cause: Python 27%, yielding 15%, the sockets' calls 9%, checksums 7%, copies 6%, page faults 2% and AES 2%.
Dropping the envoy's sort would save one of five copies, and taking known counts one of four exchanges. By that profile neither, nor both, would halve the step, so neither was built.
