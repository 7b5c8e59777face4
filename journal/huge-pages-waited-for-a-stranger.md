# A request for huge pages waited for a stranger

**How it showed.** In one fault run beside other load, a kept push of 6 MB took 10.1 s. That run left no trace of where the time went, so the cause below is inferred.

**Cause.** `MADV_COLLAPSE` first drains every core's lists of pages, under one lock for the whole machine. A process that is starved while it holds that lock holds up every other that asks.
A worker asked once for each 2 MiB, so that push made six requests on its two hosts.

These are the times in ms to fill a new memory file of 6 MiB, as the median, the p99 and the worst, from one run each on 32 cores.

| Beside | Huge pages | Small pages |
|---|---|---|
| Nothing | 1.6, 2.6, 3.9 | 7.7, 8.3, 8.5 |
| Test suites on all cores | 28, 128, 139 | 6.6, 30, 44 |
| Four processes with a nice value of 19 that ask too, on one crowded core. Ours had idle cores of its own. | 1.5, 450, **1,689** | 7.7, 8.4, 8.9 |

**Fix.** No worker or agent asks for huge pages for a push or a saved part of under 16 MiB. On a quiet machine that costs 1 ms for each MiB.

**Larger files** still ask. Small pages would cost them a second for each GiB, and the waits average out: in the last row, huge pages took about 12 ms on average.
Beside steps, [another process](steps-beside-new-memory.md) asks for a push. A large save asks by itself, and its worker's other threads cannot map memory meanwhile.

**Another wait that the search found.** Of 276 kept pushes of 6 MiB, made three at a time with the same bytes, two took 3.1 s. With one at a time, none of 202 took over 0.2 s.
An agent gives a reader its fullest entry of a name, so two such pushes can probably wait for each other's chunks until the stall limit of 3 s. From 8 MiB, one program's pushes share an entry.
The fault run makes one push at a time, so this was not its cause. It is not fixed.

**Test.** `test_no_process_asks_for_huge_pages_for_a_small_push_or_save`, in tests/transfer/test_new_memory.py.
