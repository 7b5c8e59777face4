# Where a silent host's ten seconds go

**The problem.** At full size a silent host [cost 9.5 to 10.3 s](the-figures-of-0.9.md#recovery-at-full-size), against a target of 9.3, and its 4 GiB took 1.4 to 1.7 times their link's time. The target is still missed. This entry says why.

All runs are `oarlock bench recovery --workers 16 --size 1GiB --computes`, on five hosts of five cores with TLS and links of 10 Gbit/s. A thread sampled the link and the cores four times a second.
*Stolen* is the seconds for which the machine's cores, in all, waited for their host. Times are in seconds from the fault.

## With and without requests

In the first table the load ended 2 s after the fault, just as the shards set out. So no step was served afterwards, and the set-up's end stands for it. With a load, the next step came 0.05 s after that.

| Change | Stolen | Started | Loaded | Set up | The link's use, % |
|---|---|---|---|---|---|
| None, as the machine's first use of its memory | 7.4 | 1.95 | 7.89 | 11.04 | About 72 |
| None | 0.1 | 1.35 | 5.88 | **9.01** | 92 |
| No small commands at all | 0.1 | 1.36 | 5.98 | 9.13 | 91 |
| 8 senders, and not 16 | 0.1 | 1.20 | 5.76 | 8.91 | 92 |
| The agent's child finds all huge pages | 0.6, 0.1 | 1.27, 1.44 | 5.95, 6.10 | 9.08, 9.24 | 91, 89 |

On another machine the load went on for 10 s after the fault:

| Stolen | Started | First byte | Loaded | The next step | The link's use in its first five quarters of a second, and later |
|---|---|---|---|---|---|
| 5.0 | 1.58 | 2.40 | 8.09 | 11.44 | 8, 26, 18, 36, 62; about 73 |
| 6.7 | 1.35 | 2.09 | 6.78 | 9.99 | 16, 39, 47, 77, 66; about 86 |
| 48 | 1.70 | 2.25 | 6.96 | 10.27 | 5, 36, 39, 57, 81; about 85 |

## What stands in the way

1. **Requests for the silent replica.** A lone replica gets requests though it is silent, here for 3.7 s. Their thread takes half a core under the GIL. The link is about half full until they stop, which costs about 0.6 s. The two tables differ in stolen time too, so that share is an estimate.
2. **Memory that a virtual machine has never touched.** In both slow runs, which were each machine's first use of a spare host, that host's five cores were full. They need 1.7 otherwise.
3. **From the start to the first byte,** 0.55 to 0.8 s. Up to 0.26 is the benchmark's own first calls. Opening 16 connections and asking the caches takes 0.29 to 0.33, and the search for holders 0.14 to 0.17, of which 0.1 is its wait for the silent host.

**Wrong guesses.** The check of kept shards costs nothing here, since it runs beside the transfer. Nor do the huge pages, once memory is warm.

## Options

| Option | Verdict |
|---|---|
| `use()` waits while a silent replica is being rescued | Not built. It should give the first table's 9.0 s, and lose fewer requests. But a short `timeout_s` would then fail requests that outlast a brief outage today, and so would those for healthy ranks only. It is the thing to try. |
| Whole runs of chunks for a shard that has a name, with no ramp from one chunk | Tried for 1 GiB on four crowded cores, beside a thread that never lets go of the GIL: 3.0 and 5.2 s, against 3.6 to 5.8. That shows nothing. |
| Rescuing without the wait of 0.4 s for a steady silence | Not built. Every stall of 0.75 s would then drop a shadow and move shards. |

## A killed worker, with a shadow

Four more runs at that size, with no change to that path, served again after 88, 85, 96 and 68 ms. With the earlier 105, 84 and 109, five of seven meet the target of 100.
Their p99 was 1.15, 3.6, 1.3 and 1.24 times quiet. The 3.6 was a machine's first use of its memory, and the first run lasted only 6 s. Between 4 and 17 s were stolen from each.

The kill comes just after a step is due, so 36 to 39 ms are the wait for the next one. That step took 31 to 56 ms, where quiet ones mostly took 10 to 30.
I had blamed the unmapping of the dead worker's shard. But that is mapped by huge pages, and the verdict came after 11 ms with 1 GiB, against 9 with 64 MiB.
