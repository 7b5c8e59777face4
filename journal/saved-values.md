# Saved values

## Problem

A fault lost every worker's KV cache. Four chats of 2,000 tokens then went silent for 16 to 29 s, even with a standby. A program that moved such a 184 MB cache itself took 0.4 to 0.8 s, against 12.7 s to compute it again.
But that had to pass through the controller, as a trainer's weights did, and took up to twice their size in its memory.

Kept shards already had most of the answer: sealed memory files in the agent, names from digests, a server, and workers that read from sources which they do not trust.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who makes the second copy? | The receiving agent reads it from the first host's shard server, on its loop. | A worker that sends it would be a second protocol, would compete with steps for its GIL, and is gone when a lost copy must be made again. A worker on the receiving host may not exist. |
| What frees a save that never finishes? | An offer goes with its generation, and an unconfirmed hold with the controller's connection. | A timeout cannot tell a dead controller from a rank that is ten minutes behind. |
| Where do small parts live? | In one sparse memory file, whose ranges are used once and then punched out | A descriptor each would stop at 5,000 parts under a limit of 20,000. The agent's heap need not shrink again. |
| Does `restore` return before the bytes have come? | No. It stages them as a large `put` does. | A command that waits for them holds up its stream. If it failed on only some ranks, collectives would be refused. |
| How is a silent holder avoided? | A restore must renew the time to live anyway, so workers read only from hosts that have answered that. | Racing the holders costs each worker a handshake for each loser. Trying them in turn costs 2 s. |
| What if the saver releases what an update restored? | The supervisor has a claim of its own. | If it only renewed the saver's, a trainer that tidies up would turn the next fault into an outage. |
| How is a value cut anew? | A host reads each whole part that it needs once, and its workers map that. | Reading only the needed chunks helps along the first axis alone, and needs every array's offset. |
| Where are the digests? | In the `Saved`: 8 KiB for each GiB | With the holders, a restore would first have to fetch and check them. |

## Speed

All figures are from a 32-core EPYC virtual machine: 384 MiB from 4 workers to 4, between two network namespaces of 8 cores each. docs/benchmarks.md has the final ones.

The roofline is one copy in memory, since later commands must not alter a save, and then one trip over the link for each further copy or restore. The copy into fresh huge pages, with its hash, takes 46 ms.

**The agent's one thread was the limit.** Its CPU time equalled the restore's wall time, with 4 connections or 16, and with writes of 512 KiB or 2 MiB. Agents have no threads, so each reader of a large part now gets a forked process.

| Each change by itself | Without | With |
|---|---|---|
| Forked senders: save and restore, plain | 330 ms, 2.1× bare sockets | 152 ms, 1.2× |
| Forked senders: a restore under TLS | 723 ms | 165 ms |
| 8 connections in place of 4: a plain restore | 106 to 130 ms | 88 ms |
| 16 in place of 8 | 88 ms | 96 ms; not kept |
| Huge pages for the agent's copy: a save with two copies, before the senders | 440 ms (332-450) | 408 ms (395-413) |
| Reno in place of BBR: a plain restore | 88 ms | 51 ms; not kept |

The gain from huge pages is within the noise. They stay because a mapping of them is [hashed over three times as fast](kept-shards.md). The congestion control of a real network is its operator's to choose, and bare sockets would gain too.

A second copy was at first received, checked and stored by one thread, at about 1.5 GB/s plain and 0.7 under TLS. [Large ones now come in ranges](#a-large-copy-comes-in-ranges).

Small parts are bound by wake-ups and Python, and not by bytes: each costs the controller and the agent about 0.7 ms. Workers and agents keep their connections between parts. 250 restores of 4 parts took 1,370, 975, 851, 714 and 769 ms
with 1, 2, 4, 8 and 16 at once. With connections yet to be made, as after a fault, they took 1,380, 1,044, 963, 968 and 1,246 ms. So four run at once.

On a busy machine, two agents took 100,000 saves of 1 KiB in 97 s. Each then had under 20 descriptors, and 2.3 KB of heap for each save. A part of 2.1 GiB was saved twice over in 2.7 s, and restored in 1.0 s.

## Wrong guesses

- That `sendfile` would make serving nearly free. Between namespaces the sender also runs the receiver's network stack, so one thread gave under 2 GB/s.
- That a forked sender could go on with the agent's TLS session. The TLS layer rightly refuses that, since nonces could repeat. The sender takes the connection over with a fresh key, as a worker does.
- That a host which had not failed in a download had worked. A silent one may only have been outrun, so only a host that served alone clears its record.
- That `atexit` is enough to send a last release. A child of `multiprocessing` skips it.

## With repairs in place

On c08a880, 384 MiB among 4 workers, plain, took 134 ms on bare sockets, 140 saved with one copy, 280 with two, and 409 through the controller. Under a hypervisor that stole time, those were 211, 344, 621 and 695.

## A large copy comes in ranges

With the default of two copies, a move took 2.1 to 2.5 times as long as bare sockets, against an aim of 1.25. The floor is 45 ms to copy the value, 88 on the link, and about 18 for the readers to map and check it.
That makes 150 ms, or 1.15 times bare sockets. So a part of 16 MiB or more now comes in ranges, on up to 8 connections from a host, each with a forked process that writes into the agent's file.

Threads were ruled out because the agent forks. Sending while the worker still copies could hide up to 45 ms, but a part has no name or digests until that ends. Neither was built.

One run of two rounds, in ms, on a machine that other jobs used too:

| | Bare sockets | `copies=1` | `copies=2` |
|---|---|---|---|
| Plain | 111 | 215 | 217 |
| TLS | 147 | 325 | 530 |

Plain, the second copy added nothing in that run, where it had doubled the time. But both were at twice bare sockets, so the aim is not shown to be met, and a quiet machine has yet to time it. Under TLS it is missed.
In a profile under TLS and heavy load, 54% of the receivers' samples were the kernel clearing fresh pages, 5% storing, and 2% each decrypting and hashing.

The chaos seeds save at most 5 MiB a rank, so they do not reach this path. With their sizes set to 17 and 33 MiB, 20 seeds passed.
