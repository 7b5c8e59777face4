# Filling the link with a checkpoint

**The problem.** A first load from the controller took [1.5 times its link's time](rows-after-the-first-speed-work.md), and a lost host's reload 1.5 to 1.8.
[At full size](where-the-main-job-goes.md) the controller read each byte three times. `benchmarks/first_load.py` prints the link's use for each quarter of a second.

## What the link waited for

Sixteen workers on 4 hosts with TLS, on a quiet virtual machine of 32 cores, 7 of them the controller's. The checkpoint had a transformer's shapes, with a third cut by columns.
While the hashers ran, the link was 35 to 55% full, and after them 85%. With no limit on the link the load took just as long, on 2.4 cores. So it waited for neither the link nor the cores.

The controller's threads waited for each other. A chunk cost about 30 sleeps, and a sample on crowded cores found 16 threads at the GIL or its mutex. Python's own work was only about 0.4 ms a chunk.
So I take the cost to be the hand-over itself, which waits for an idle virtual core to wake. That is inferred, and was not traced. It fits the way in which a busy host halves the rate.

## What changed

| Change | Why |
|---|---|
| A request carries a run of chunks, which one thread reads ahead | Each chunk had been a request, an answer and a job for a pool. The socket stays with the thread that may not be left behind, so a stalled file still delays no error. |
| A run lasts about 0.2 s | With a fixed 16 chunks, a link of 1 Gbit/s would have 4 s in flight, in which the shard could get no name. |
| Senders hash what they read, and the digest follows its chunk | One read less. The worker still checks each chunk against its hash. |
| Hashers run ahead only if a name is wanted early | That is for a share that goes to several hosts, that some host seems to keep, or that another session waits for. Such a load still reads twice. |
| Scans stay within a quarter of available memory of the hashing | The page cache then serves both from one read. A checkpoint that fits is scanned at full speed, so its damage is refused as early as before. A test shows the pacing, but no disk was timed with a checkpoint larger than memory. |
| A host that lacks its shard gets it while the others check their caches | The check had come first. Workers are first asked only whether they seem to have it. |
| Four chunks are read and sent together, and a scan gathers only the words at the seams of blocks | Sleeps for a chunk fell from 30 to 17. The controller may hold 256 MiB of copies on a fast link, where it held 32. |

## Results

For 8.1 GiB, and then a lost host's quarter, in two alternating runs. The machine's host was busy in the second. Ratios are to the link's nominal 10 Gbit/s, of which bare TCP gets 95%.

| | Before | With all but the last change |
|---|---|---|
| First load | 11.4 and 12.1 s: 1.64 and 1.74 | 7.95 and 8.27 s: 1.14 and 1.19 |
| Reload | 2.36 and 4.17 s: 1.35 and 2.39 | 2.23 and 2.34 s: 1.28 and 1.34 |

Those changes were not timed apart. A very busy host took a later first load of 6 GiB to 1.41. A reload begins after 0.25 s, of which 0.1 is the search's wait for the lost host.

With all the changes, on another quiet machine, in one run each:

| | First load | Reload |
|---|---|---|
| 10 Gbit/s, as that machine's first use of its memory | 8.58 s: 1.23 | 2.24 s: 1.28 |
| … with a cold page cache | 8.28 s: 1.19 | **5.28 s: 3.0** |
| No limit on the link | 5.27 s, or 1.65 GB/s on 3.8 of 7 cores. Before batches, 1.3 GB/s in a run of 6 GiB | 1.43 s |

So batches gained nothing where the link is the limit, which stays about 90% full. Sixteen cold replicas of 512 MiB at 1 Gbit/s took 1.85 and 1.93 times one link's time.
The cold reload was not traced. No scan reads ahead for it, and its cuts by columns touch pages of the whole file in small reads. Asking the kernel to read ahead is the thing to try.

## Wrong guesses, and what lost

- **Huge pages.** Each `MADV_COLLAPSE` waits for every core, so I took that for the limit. Asking for four or eight pages at once (`huge-pages-in-runs.patch`) took a bare copy from 0.85 to 0.55 ms a chunk on crowded cores.
  But the hosts were 80% idle. A load went from 5.0 to 4.5 s, a reload from 1.25 to 1.28, and saves gained nothing, in one run each.
- **I broke cold starts.** Replicas of one supervisor wait for the first one's plan, and never reach the place where sessions join a crowd. So the first sent a whole copy before it had a name. Sixteen took 3.7 to 4.3 times one link's time on four cores, against 2.9 to 3.1.
  A replica that waits now says so, which gave 2.8 to 3.5.
- **Waiting scans could hang a load.** With no thread to spare, they held all those that senders needed for their reads. They now go on after 3 s in which the reader has not moved.
- **A native loop** that reads, hashes, encrypts and sends a whole run was not built. It would need XXH3 in C, and a socket that a stalled thread can keep. It is the next step for links of 25 Gbit/s and more.

## Left

Each tensor is read by a call of its own, so slices of 200 KiB cost 42 sleeps a chunk. A cut by columns makes a system call for each row whose gap is over 4 KiB.
