# Hashing a first load

**The problem.** The controller read a checkpoint once for damage and once for digests before a byte left. [At full size](where-the-main-job-goes.md) that was 155 s of 613, with every link idle. Where hosts had the files, it was nearly all of the load.

## Who may name a shard

A host's stale copy must cost only time, so only the controller's bytes may give a name. A worker can stand in only if it has the same file, and not a copy.

| Proof | Verdict |
|---|---|
| Equal size, inode and dates | An image's builder [sets all of those](bug-remembered-digests-served-old-weights.md). |
| Those, with the boot's id or the file server's name | A guess, with a list of file systems to keep. Cloned machines share a boot's id. |
| Hosts that agree with each other, or with a sample | All may have the same old copy, and a sample misses one layer. |
| **A lock on one byte at a random offset, which the worker looks for** | Only the same file has it. Where locks stay on one machine, the answer is no. |

It was tested on one machine's file systems, and not on a file server. Hosts with copies of their own still wait for the controller's hashing.

The first plan moved only the hashing. But the search for zeroed blocks reads every byte too, as SHA-256 does, so both are now scans that workers share out. The controller makes any that they leave, and judges them all.

## Sending before there is a name

Hashing one shard while another is sent needs no new protocol, but a split by columns would then read the whole file for each shard. Instead the senders follow the hashers through the file, with each chunk's own digest. The worker's entry stays nameless, unsealed and unoffered until the checks have passed. Then the push is planned as usual, for what is left.

A restart must send nothing again, and before hashing nobody knows whether hosts keep the shard. So the controller asks for a *sketch*: the size, and a digest of 64 KiB from the middle. If any host has one like it, that shard is only hashed. A wrong answer either way costs only time.

A checkpoint's far senders were 8, to bound their copies, against 16 for other values. One host then got half of what a `put` had carried on such links. They are now 16, which has not been timed there.

## Results

Sixteen workers on 4 hosts in network namespaces, with TLS, on a quiet 32-core virtual machine. The file was in the page cache, and half of it was split by columns.

| The file is | Size | Before, one run | After | Limit |
|---|---|---|---|---|
| On every host | 16 GiB | 6.4 s | 1.6 to 2.2 s, in three runs | Not measured |
| Only on the controller | 16 GiB | 31.5 s | 25.8 and 30.0 s | 14.6 s, by bare TCP's rate in a later run |
| The same, hashed in runs of 8 chunks | 8 GiB | | 11.5 s under a profiler, and 15.2 | 7.3 s |

**The overlap gained little at 10 Gbit/s, because the controller's threads queue for each other.** Its hashers went no faster than its senders. It took 1.2 million page faults, and much of the time for which it held the GIL went on allocating and freeing chunks.
Readers now lend their buffers out and use them again. On three busy cores that took the faults of a 1 GiB load from over 115,000 to 45,000. Its gain in time has not been measured. Each chunk is still read three times: for damage, for its digest, and to be sent.
