# Kept shards

## Problem

After a fault, pushing every shard again is most of the time to the next step, and across a 130 MB/s link it is 33 s
for 4 GiB. The cache has to outlive workers and controllers, resist their writes, and leave nothing behind.

## Where the bytes live

| Option | Outcome |
|---|---|
| Files in `/dev/shm` | Not built. They outlive a killed agent, and containers often have 64 MB there. |
| A copy in the agent's heap | Not built. It doubles the host's memory, and each recovery copies it again. |
| **A sealed memfd, whose descriptor the agent holds** | The worker receives straight into it, maps it privately and seals it. There is one copy, which the kernel protects. |

Fresh shared pages were the obstacle. For 512 MiB, on a busy 32-core EPYC virtual machine:

| Filling | GB/s |
|---|---|
| `pwrite`, 1 and 8 threads | 1.6 and 1.1 |
| `MADV_POPULATE_WRITE` and a copy, 8 threads | 2.3 |
| **`MADV_COLLAPSE` on each empty 2 MiB and a copy, 4 threads** | **6.8** |

More threads do not help `pwrite`, which locks the file. `MADV_COLLAPSE` gives huge pages even where
`shmem_enabled` is `never`. Kernels before 6.1 refuse it and get small pages, on which hashing a mapping ran at
16 GB/s with 8 threads, against 58 on huge pages.

## The name

SHA-256 ran at 6 GB/s on 8 threads, so hashing 4 GiB at both ends would take 1.4 s. XXH3-128 ran at 58. The name hashes
the digests of 16 MiB leaves, so that any number of threads give the same name.

Pickle's output depends on which equal objects are one object. Turning its memo off would duplicate tied weights and
fail on cycles. Instead, a persistent id replaces each string, dtype and tuple with a canonical one. Naming only the
arrays and always sending the pickle would also work, but would resend large `bytes` and long lists.

## Result

With 8 local workers and 512 MiB shards, keeping made the first push and step 0.45 s instead of 0.33, and a recovery
0.22 s instead of 0.36. With the slower pushes of commit 2089892, a recovery took 0.23 s instead of 0.84. Two
workers that held one kept 1 GiB `put` each had a proportional share of 512 MiB, so the host paid for it once.

A kept `put` goes to one worker on each host, and the others then claim it from the cache. That was chosen over passing
it on, which would give each its own copy.
