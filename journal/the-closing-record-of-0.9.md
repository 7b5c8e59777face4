# The closing record of 0.9.0

Clients' calls and their outcomes were recorded under load and faults, and checked against the brief and [the promises](../docs/promises.md), by a model that wrote none of the product.
**No run showed a wrong answer, a lost value or a hang.** Two errors came late: one is fixed, and one is a known issue. [The patch](record-checks-of-0.9.patch) has the checkers, and its README has their excuses.

Hosts were network namespaces on one machine, with TLS. The closing runs had 16 of its 32 cores, while other work ran on the rest, so their times are no benchmark.

## The promises that were checked

| Promise | How |
|---|---|
| Arrays arrive whole or not at all | Every pushed, fetched and restored value's CRC, against its seed |
| Store writes last, and adds count once | Reads against the writes around them; no total twice, and none missing |
| Commands run in order, at most once; a step runs whole or not at all | Numbered ticks in each worker's file; each request's stages |
| A reduction is exact or an error | Every member's CRC, against a sum made apart |
| The controller and every survivor hear within 10 s | Each one's time, from the fault |
| The end is one-way, and the store answers nothing once anybody was told | Workers, the controller and an outside process keep asking |
| Pauses under 4 s and outages under 4.5 s end nothing | Every ending needs a cause |
| Confirmed saves last, and releases hold | Restores throughout, and an audit of every value |
| No request sees a mixed, failed or older version, across programs too | The versions that each request saw on every rank |

## The closing runs

| Run | Commit | Load | Faults | Checked | Latest error after a fault |
|---|---|---|---|---|---|
| `closing` 115 | eaac5964 | 64 workers, 512 MB reductions, 2 GB shards | 2 pauses of 30 s, inside a sum and a `max` of all 64; 2 kills, one during a push | 425 large results, five reductions of them on all 64; 23 shards | 5.1 s |
| `closing` 113 | 64f8294c | The same | 2 pauses of 30 s, inside reductions of 28 and 46 members | 307 large results, three reductions of them on all 64; 33 shards | 5.1 s |
| `closing` 102 | d7178fd2 | The same | 9: kills, pauses of up to 30 s, an outage, a frozen host | 199 large results, 37 shards | 5.4 s |
| `closing` 101 | d7178fd2 | The same, with `transport="tcp"` | 2 pauses of 30 s, inside reductions of 64 and 53 members | 64 large results, 12 shards | 5.2 s |
| `shards` 103 | d7178fd2 | 8 workers, 2 GB to all, two streams | 13: kills, pauses of up to 30 s, outages, changed bytes | 56 shards | 5.2 s |
| `sums` 104 | d7178fd2 | 8 workers, 512 MB | 11: kills, cuts, resets, changed bytes | 136 large results | 0.7 s |
| `wide` 106 | 64f8294c | 64 workers, small values, every kind of call | 16, of 13 kinds | 3,583 calls | 7.0 s |
| `lease` 107 | 64f8294c | Closes, restarts, Ctrl-C and kills, beside store traffic | 36 pauses, cuts and holds of the GIL | 41 endings, 66,320 adds | 6.2 s |
| `service` 110 | 64f8294c | Replicas, shadows and updates | 22 | 6,249 uses, 47 updates | |
| `recorded` 109 | 64f8294c | Two programs and etcd | 24, and 13 deaths of a program | 3,003 uses, 29 updates | |
| `disks` 112 | 64f8294c | Durable saves | 47, counting each host | 655 saves, 1,584 restores | |

A result or a shard counts once for each process that held it. With 64 workers, each 2 GB shard went to two of them, since 64 copies would not fit. Those runs took about 45 GB.
A first try of run 101 was stopped by a limit on memory that also counted other programs, and was not checked.

Before these, 32 smaller runs on a very crowded machine covered 5141fc5c to 36208275, most of them with that day's later changes merged in. They were aimed at the store's fence (12 runs, with up to three faults at each ending),
records whose files are lost while all agents restart, sums over links with 0.2 to 1 ms of delay, restores and loads across cuts, and busy shadows. Small `aio` puts were fuzzed apart, with no faults.

## Finds

| Find | Check | State |
|---|---|---|
| A relay froze, and the store 4.7 s later. A `Store` client of the user's own raised after 10.4 to 10.6 s, since each receipt restarted its 6 s. Before f81fe6e1 it took 6.0 s. | lease.py showed 9.4 s, and a script the rest | Fixed in 6179e3f3: 6.0 s in 3 of 3 |
| If a thread takes the controller's GIL during the 50 ms fence, store requests wait for the whole hold, here 12 s. Before f81fe6e1 they got a false `ControllerLost`. | lease.py | [A known issue](../docs/known-issues.md) |
| A worker's death during a large push left a `ConnectionResetError` traceback in its agent's log, once. | `shards` | Changed in cdc31854 |
| After a hold of 12 s inside `close`, the cause spoke of unfinished commands, though the load had none. Nothing was raised. | lease.py | Open; seen once |
| With `transport="tcp"`, the first `allgather` of 64 workers took 8.6 s, and 6.4 s at 5141fc5c, in one run each. The second took under 0.1 s, as does the first by default. | `wide` | Open |

## Complaints that were not counted as finds

No checker was given an excuse for these.

- **Run 101: 64 workers spent about 20 s in one sum.** The load closed the session at its end, and `close` gave up on that sum. An earlier one had succeeded after 26 s, with a load average of up to 600. The load now waits for its last sum, and in run 113 none took 13 s.
- **Run 106: a call failed after 15.5 s.** That was 6.5 s after its fault, and it held the session's first `allgather`, as above.
- **Run 112: two released values could be restored.** Both releases began as all hosts were being killed, and returned `False`. The promise covers acknowledged releases. The record cannot show that no host had acknowledged them.
- **Run 109: two uses raised the load's own planned error,** which the README describes.
- **Ctrl-C in `close`, during a cut:** 4 times, some workers named a lost controller, store or relay in place of the close. In the one that I traced, the store's host was the one cut off, and the interrupted `close` did not wait for it.
- **With files deleted and all agents restarted,** `use` raised until the lost updates were replaced, as the manual says. No request saw an older version.
- A `replace` took 21 s while two faults ended its new sessions.
- **The harness was wrong three times.** A short pause's SIGCONT ended a long one, so an ending seemed late. An outside client was killed before its 6 s were over. Both are mended. The outside client also missed one session of run 101.

## Left out

- PyTorch, vLLM, checkpoints' rules, quotas, placement, metrics, upgrades and real networks; and the other gaps in the patch's README.
- 2 GB on each of 64 workers; saves, restores and shadows at full size; cuts and changed bytes with 64 workers and 512 MB together.
- Only the first run in the table was on eaac5964. From 64f8294c to it, the source changed only in the helper for huge pages; from d7178fd2, also in the store's client and server.
- Three of lease.py's checks were shown to fail on a doctored record. Its others, and fuzz_puts.py, were not.
