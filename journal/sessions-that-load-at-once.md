# Sessions that load at once

**The problem.** The hosts of one session [form a swarm](shards-from-the-nearest-source.md). Replicas that started together each had their own, so the model left the controller once for each. Sixteen took 22 times one link's time, set up in turn. A restore read only from a save's holders, so a supervisor could not recover once those had gone, although its replicas had every byte.

| Option | Verdict |
|---|---|
| The first session loads, and the rest wait | Two transfers in a row at best. Not built. |
| Each reads from the one before | It moves at its slowest pair, which lost on real links. |
| Each reads from several earlier ones | On paper, they all take each new chunk from the first, whose link they share. Later hosts cannot help earlier ones. |
| **One line of hosts, each reading from those 1 and 4 places to either side** | Each host sends about one copy. Four neighbours of eight shards stay within an agent's 48 readers. |

No session leads. Each takes a chunk just before it sends it, and leaves out those that others have taken. Those of a session that fails are free again. A neighbour that comes later is added to a read that is under way.
A reader now puts each announced chunk at a random place in its queue, so that a host's neighbours take different ones. A worker checks and offers a run chunk by chunk. Of two sessions on one host, one waits for the other's copy while that grows.

Twelve separate sessions on links of 0.2 Gbit/s first sent 2.6 copies, in 3.6 times one link's time. Each was [sending before it had a name](hashing-a-first-load.md), and each then tried the controller's link against its neighbours. With one session doing each of those, it was 1.1 copies and 2.3 times. The two changes were not timed apart.

On a quiet 32-core machine, 16 replicas of 512 MiB at 1 Gbit/s then took 3.2 to 3.4 times one link's time, and the controller used a whole core throughout. Every session searched every host, each dial takes the GIL for its handshakes, and 200 resting senders looked for work 50 times a second.
Now one session searches for all, a crowd starts fewer senders, and more idle connections stay open. Together those gave 2.2, 2.4 and 2.7 times, from making the supervisor until all serve. One copy left the controller.

## Restores

What `set_up` or an update restores goes the same way first, with the holders as sources. Whatever is left is read as before.

- An update's parts are pinned. They were at first left in the cache afterwards, like a checkpoint's, and two older tests failed: a release freed nothing, and a new update could restore a released value. Now they go with their pin, and only a function that has once succeeded with a value may do without its holders.
- `set_up`'s large parts are only offered while a worker has them. It may restore another cache or checkpoint each time, and pins would pile up.

Taking a shard from the cache used to keep whatever the worker had staged, which was right while it always came first. Now that it can follow a partial read, it replaces that.

A restore from [a very slow holder](a-slow-handshake-passed-for-silence.md) overran its 10 s by a second attempt and a last search. That attempt now ends 9 s after the call, and no search follows it.

## Left

Programs do not share a line, and still find each other only by asking hosts. Replicas whose hosts all mount one file server each read from that.
