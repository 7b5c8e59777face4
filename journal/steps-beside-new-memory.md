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
