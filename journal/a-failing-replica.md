# A replica that fails draws the traffic

**Problem.** `use` picks the replica with the fewest open blocks, and one that fails at once never has any. With one of three failing every step, 65 to 96% of all requests failed, for good. An independent check, run by a model, found that.

## Telling a bad replica from bad requests

A key sends all of its requests to one replica, so a client that repeats a bad request looks just like a broken replica. These were reasoned through, and only the last was built.

| Rule | What is wrong with it |
|---|---|
| Eject after some failures in a row | A bad key moves on, and ejects each replica in turn. |
| Count each key once | A broken replica whose traffic is one busy key is never noticed. Requests with no key are not covered. |
| Count a failure as an open block for a while | It stops the replica drawing traffic, but its keys stay, and nothing replaces it. |
| **Shun, and then probe with whichever requests come next** | A healthy replica's keys leave it for a moment. |

Probes are a sample of all requests, so on a healthy replica they fail as often as the peers' requests do. That makes the trial a fair test whatever the clients send. Keys are only used to stop a bad one from having replicas shunned again and again.

A failure is a failed command, and not an exception that leaves a block: programs catch errors inside blocks, and raise their own for reasons that say nothing about a replica.

## Wrong guesses

- **A trial that counted all of its probes.** After a spell in which every request failed, the early probes kept a mended replica shunned for over 6 s. A run of successes now clears it, and a success is followed by the next probe at once.
- **A least rate of a tenth.** With 2% bad requests, 31 of 700 histories ended with a healthy replica still on trial, since 4% takes a hundred probes to refute. A least rate cured that, but missed a replica that fails all of 25 steps a second among
  20,000 small requests. Rare failures are now judged over 5 to 10 s, and their probes go in batches, up to a fair share of the traffic. In 12 such histories it was ejected after 1.5 to 3.5 s, and in 12 where all failed alike none was shunned.
- **Putting a caught error down to the next block that ends.** An independent check, run by a model, kept one block open and caught 20 errors a second in it. Good probes took the blame, and 10 healthy replicas were ejected in 20 s.
  An error now marks the block whose thread or task is told of it. Only one that is heard of outside any block is still guessed at, and never while a longer block is open. Such a trial begins 1.5 s later, after any late errors.
  On running processes, in one run each, a broken replica was ejected after 0.9 s if errors were caught in their blocks, 2.3 s if results were read after them, and 6.3 s if its commands were only sent.
- **Judging at every turn.** In 1 of 2,000 histories, probes had failed in a spell of bad requests, and the peers' rate then fell until a healthy replica stood out. Only a fresh failure now ejects one.
- **Python's `hash` for a key's home.** That of bytes differs in each process, so a seeded test failed only now and then. That of a pair of integers gave two replicas 5,209 and 11,172 buckets. It is now XXH3.

In 2 of 1,500 histories, with 40 keyed requests a second, the broken replica had too few requests to be ejected within 2 s. It was by 3 s.

## The cost of `use`

A pick read every replica's ending and silence, and swept the closed blocks out of each. Now a block leaves its set in the native call that closes it, so the counts are `map(len, sets)`. The scheduler publishes the fit replicas, and a pick checks only the one that it chose.
A key's home is remembered for each of 16,381 buckets. Sampling two replicas would have needed no C, but would no longer find the least busy.

| An empty block, in µs: the best of 40 rounds, in one run on 3 busy cores | Before | Now |
|---|---|---|
| 1 replica | 4.5 | 4.0 |
| 32 replicas | 26.1 | 5.2 |
| 32, with keys | 34.5 | 9.1 |
| 32, with `async with` | 29.3 | 6.4 |
| 32, beside 64 open blocks | 56.1 | 6.8 |

**Tests.** `tests/fleet/test_ejection.py`, and 1,060 seeded histories in `tests/fleet/test_failing_histories.py`.
