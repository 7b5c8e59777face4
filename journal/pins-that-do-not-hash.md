# Pins that do not hash

**The problem.** A [pin](pinned-checkpoints.md) knew each shard's name, but the controller read and hashed the whole checkpoint to compare with it. After one worker's death that took 3.2 s of 7.3 for 16 GiB, and [36 s for 128 GiB](where-the-main-job-goes.md), while hosts held every byte. If the files had gone, the service stayed down.

## What a pin holds

| Option | Verdict |
|---|---|
| Names alone | A host without the shard could check no chunk, and a changed rule would go unseen. |
| Digests, found by each rank's slices | Not built. Every recovery would divide and pickle all tensors again for each rank. |
| **The load's plan: its shares with their digests, found by the rule's choices** | A later load applies its rule to the pinned headers. If the choices are the same, it pushes the very same objects. |

That is the only new way through. If a repeated plan cannot be delivered, the load starts again by the old way: it reads, hashes and compares. So a moved copy still loads, and the errors are as they were. A share that travels in its command stays in the pin, since no host keeps it.

First runs that overlap share a plan as well. It is dropped with its run unless that makes the pin, because [remembered digests](bug-remembered-digests-served-old-weights.md) must not outlive the load that they were made for. A path that gave two things within one run has no plan.

The controller now reads by resolved paths from the first load on. It used to read through the link, and took a deploy for a file that had changed.

## Keeping the shards

`keep` is now the default for a pinned load. Otherwise the usual program would have gained nothing. A model that copies its weights pays with a second copy, and can pass `keep=False`.

| Who tells a host? | Verdict |
|---|---|
| The worker, for as long as its generation lasts | The pin is needed just when that has ended. An update's old version would stay until then. |
| The controller, by a lease | A paused program loses its pins, and an idle one keeps dialling every host. |
| **The controller, by one idle connection to each host** | It outlasts a pause, ends with a death, and carries nothing but changes. |

A quarter of memory, the cache's default, is less than a model that fills its hosts. At first such a shard was only offered while its worker mapped it, and so went at the very fault for which it was wanted. A grace period was weighed next, but the next worker would have to renew it.
Now pinned shards exceed the default while an eighth of memory is available, and the agent looks four times a second. A limit that an operator has set is never exceeded.

## What still grows with the size

A worker checks a cached shard against its digests, at about 7 GB/s on one core. That is 0.3 s for the largest shard, with all workers at once.
A sealed file cannot be written, so trusting it was tempting. But the manual promises that a damaged cache costs only time, and a restart is the one cure for a page that has gone bad under a running model. Checking beside the warm-up would hide the time, but would show `set_up` bytes that nobody had checked. Neither was built.

The search for holders waited a second for the host that had just been lost. It now ends 0.1 s after the latest answer, if every shard has a source by then.

## Results

Sixteen workers with 1 GiB each, on 4 hosts in network namespaces with TLS, on a quiet 32-core virtual machine, with a warm-up of 0.1 s. From a killed worker to the next correct step took 0.65 to 0.74 s in five runs, against 4.0 and 4.5 before. Of that, 0.3 s is the start, and 0.3 s the check above.
After a silent host, its 4 GiB reached a spare from the controller in 4.9 and 5.3 s, where 10 Gbit/s would take 3.4. With [fewer hand-overs](hashing-a-first-load.md) and half the size, one run took 1.3 times as long as bare TCP.
