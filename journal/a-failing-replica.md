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

The seeded histories found both.

- **A trial that counted all of its probes.** After a spell in which every request failed, the early probes kept a mended replica shunned for over 6 s. A run of successes now clears it, and a success is followed by the next probe at once.
- **Shunning at any rate that stood out.** With 2% bad requests, 31 of 700 histories ended with a healthy replica still on trial, since 4% takes a hundred probes to refute. The least rate is now a tenth.

In 2 of 1,500 histories, both with 8 replicas and 40 keyed requests a second, the broken one had too few requests to be ejected within 2 s. It was by 3 s.

## The cost of `use`

A pick read every replica's ending and silence, and swept the closed blocks out of each. Now a block leaves its set in the native call that closes it, so the counts are `map(len, sets)`. The scheduler publishes the fit replicas, and a pick checks only the one that it chose.
A key's home is remembered for each of 16,381 buckets. Sampling two replicas would have needed no C, but would no longer find the least busy.

**Tests.** `tests/fleet/test_ejection.py`, and 1,050 seeded histories in `tests/fleet/test_failing_histories.py`.
