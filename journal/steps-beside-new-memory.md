# Steps beside a push into new memory

**The problem.** On virtual machines that give freed memory back to their host, first touching 2 MiB takes about 5 ms, and at times 30. Steps beside eight pushes had a mean of 21 ms, against 2.2.

## What a touching thread holds up

One thread touched 768 MiB of new memory, a chunk at a time, while another of its process woke every 0.5 ms. These are that one's delays in ms, as the mean and the p99, from one run each on a busy 32-core machine.

| The first thread | It only wakes | It maps and unmaps | It frees a page | It shares the core |
|---|---|---|---|---|
| Writes private huge pages | 0.2, 2.6 | 0.3, 3.2 | 0.8, 9.3 | 0.3, 4.0 |
| Asks for them first, with `MADV_POPULATE_WRITE` | 0.2, 2.8 | **15, 36** | 0.1, 0.3 | 0.2, 0.4 (its memory happened to be quick) |
| Collapses a shared file's pages | 0.1, 0.2 | 0.2, 3.7 | 0.1, 0.2 | 0.3, 4.7 |

The first guess was the address-space lock in plain faults. It was wrong: they take only their own mapping's lock, and a trace of a plain swap showed no wait for it. The obvious cure, to populate memory ahead, would have made that guess true.

## Three causes

1. **Cores.** Each push kept to an eighth of the cores, so eight took them all, with a sender and a receiver for each. A core that is clearing a huge page is lost for the whole fault. Pushes now take turns (`turns.py`). A turn that lasts 0.5 s no longer counts, so a stuck worker holds up no other push.
2. **`MADV_COLLAPSE`** first drains every core's lists of pages, and waits for them all with the caller's address space locked. In a trace of a kept swap that was 1,859 waits, of 6 ms on average and 63 at most. Beside steps, a child of the agent now makes the call (`enlarger.py`).
3. **The GIL.** The page that the collapse needs was touched by a store through `ctypes`, which keeps the GIL. It is now a read by `memchr`, which is also harmless if it comes late.

Sealing also drops a shard's page tables 32 MiB at a time, before it maps over them.

## Results

`oarlock bench swap-tail`, with 8 workers on a quiet 32-core virtual machine, as the range of three runs. Quiet steps had a mean of 0.9 to 1.5 ms, and a p99 of 1.4 to 2.7.

| Pushes | Change | Mean, ms | p99, ms | GB/s |
|---|---|---|---|---|
| Plain | None | 10.2-11.3 | 52-58 | 4.7-5.5 |
| | Turns | 4.4-6.1 | 29-60 | 1.8-2.1 |
| `--keep --maps` | Only the GIL's | 8.3-11.5 | 28-63 | 2.8-3.3 |
| | Turns too | 8.7-12.6 | 63-89 | 0.7-1.0 |
| | The agent's child too, a chunk at a time | 7.9-11.6 | 62-93 | 0.7-1.0 |

So turns halved the mean of plain pushes, at 40% of their rate, and did nothing for kept ones. The child gained under a tenth. It then took 8 chunks a call, and workers came to keep their cores between steps. Those two were not timed apart, and these later runs are from another machine, with smaller pushes. Quiet p99 was 1.2 to 2.0 ms.

| Pushes | Mean, ms | p99, ms | p99, with transfers kept off the workers' home cores | GB/s |
|---|---|---|---|---|
| Plain | 2.1-2.3 | 7.4-11.5 | 6.7-7.0 | 2.8-2.9 |
| `--keep --maps` | 2.4-2.8 | 6.2-11.5 | 8.7-9.3 | 2.0-2.2 |

**That is 4 to 9 times quiet, so the target of 3 is missed.** In one run, the slowest tenth took 5 ms, of which 3 lay between the last worker's return and the caller's, and workers waited for no core. The controller's GIL is the next suspect.
Small pages were worse, at 13 ms and half the rate. Four unrelated processes that touched new memory gave a p99 of 68 ms with no push at all, most of it waiting for cores.
Keeping off the home cores gained too little to be sure of, and is in `steps-beside-new-memory-spare-cores.patch`.

A test found the agent's child still alive after a failed push. The cause was older: a reader and its callback formed a cycle, so a shard from other hosts stayed in memory until the collector ran.
