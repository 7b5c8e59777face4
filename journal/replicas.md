# One supervisor keeps several replicas

**Problem.** Placement takes the tightest fit, so a second supervisor chose the first one's host, and one fault took both. Each program also needed a router of its own.

**Design.** The roster's one serving session became a list. A lost replica is a vacancy, which a standby or a restart fills. A drain or `replace()` asks for one successor at a time.
The tests of the single session pass on that code with no assertion changed. Except where this says so, the alternatives below were reasoned through, and not built.

## Routing

The calling thread chooses, from what the scheduler has published. A table of keys would need a lock, a bound and an eviction rule. Instead a key ranks the replicas by a hash of itself and
each one's *seat*, and a successor takes over the seat. So a failover moves no other replica's keys. The cost is that growing from n - 1 to n moves about one key in n.

A key leaves at 8 blocks more than twice the least busy replica's. A ratio alone would move a key's second request while the others are idle. The two numbers are not tuned.

## Updates

No request may see old weights after an earlier one saw the new, so both versions cannot take requests at once. Opening each replica as soon as it is updated would send all the load to the first.
Opening them all at the end would leave none during the last. Switching half way keeps half of them serving, rounded down.

## Keeping apart

- Hosts in use used to be passed to the search as *suspects*. Weighing them by their number of sessions put four replicas on two hosts as 3 and 1: a search does not wait for a suspect's answer, so the first to answer won.
  Sharing is now a ranking of its own, after blame.
- Controllers know nothing of each other, but agents know both. A reservation carries a digest of its session's name, and the agent says how many others with that digest hold slots.
  That alone failed the test in which three sessions start together, since all see empty hosts. So the answer to taking slots has the count too, and whoever came second plans again.
- Replicas that had to share a host move apart when there is room. Separate controllers' sessions do not: they avoid each other only as they are placed.

## Lifetimes

A session that only `use` has handed out ends with its last block and command, whoever still refers to it.

Two guesses about callers of `current()` went: that a thread which has ended has finished with its session, and a forced collection of cycles. Such programs now wait longer for a session's slots, within the
same limits. Two remain. Without the check that nothing refers to the session, every drain of such a program takes `retire_timeout_s`. Without the check that its threads have asked again, a plain loop is down for 10 s, not 1,
in each drain that needs a restart.

An independent check, run by a model, then put both deleted guesses back. Its program had a thread for each request, and a model that keeps one of its own bound methods, which is a cycle.

| One run each | 0.6.0 | Without the guesses | With them again |
|---|---|---|---|
| Longest wait in a drain that needs a restart | 1.5 s | 10.6 s | 1.7 s |
| A second `replace()`, with room for two sessions | 0.7 s | 59.3 s | 0.9 s |

Callers of `use` never reach either guess, so deleting them had gained those nothing.

## Measured

On a shared 32-core machine, with other tests running, in two alternating runs. The second was on a busier machine.

| | 0.6.0 | Now |
|---|---|---|
| `current()` | 0.8 µs; 1.9 to 2.5 µs | 1.4 to 1.6 µs; 2.3 µs |
| An empty `use` block, with one replica | | 2.7 to 3.1 µs; 4.2 to 4.7 µs |

Three runs of 40 s mixed six threads of requests with 509 updates, 72 killed workers, 63 resizes and 22 calls of `replace()`. None of 73,790 answers was a mixture, came from an update that had already raised,
or was older than a successful update that had been seen. The longest wait for an answer was 0.83 s. Nine later runs, some with more kills or disturbed, had no wrong answer either, and waits of up to 6.6 s.
In one of them two requests raised `RuntimeError`. That run kept no traceback, and neither the other eight nor 60 short runs repeated it, but an independent check later [found the cause](a-failover-brought-back-old-weights.md#what-a-check-found).

**Tests.** `tests/fleet/test_replicas.py`. `tests/fleet/test_supervisor_orders.py` runs the roster and the rollout through 100 seeded orders of 300 events. It caught each of five faults that were planted in them.
