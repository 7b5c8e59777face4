# An update prepares on all, tries one, and takes the rest in two waves

**Problem.** An update ran on one session at a time. With 32 replicas and a function of 1 s it took 32 s, and one worker's death on the last replica dropped all 32. A push of large weights was part of `fn`, so
it kept a replica closed, and its failure cost that replica.

**Limit.** No request may see old weights after an earlier one saw the new, so both versions cannot take requests at once. An update that keeps any replica open therefore needs two rounds, and a trial on one session makes three.

## Options

These were reasoned through. Only the last was built.

| Waves, for 32 replicas | Rounds | Fewest open | A bad update costs |
|---|---|---|---|
| One at a time, as in 0.8.0 | 32 | 16 | 1 replica |
| Doubling: 1, 2, 4, 9, then 16 | 5 | 16 | 1 |
| Thirds: 1, 10, then 21 | 3 | 11 | 1 |
| Halves with no trial | 2 | 16 | 16 |
| **1, 15, then 16** | 3 | 16 | 1 |

## Rules

- **A loss fails an update only on the first session.** Afterwards the replacement gets the new version. An update may itself be what kills workers, so it fails after all once it has lost three more sessions than there were.
- **An error still fails it anywhere,** as 0.8.0 promised. `CollectiveMismatch` counts as an error, since that is how a command that raises on only some ranks ends its generation.
- **`prepare` is a request.** It holds a block, so nothing new was needed to keep `fn` or a retirement from overlapping it. If its call is cancelled, the scheduler closes that block, and the next update refuses the late thread as it would any that has left its block.
- **`fn` begins nowhere until all have prepared.** Otherwise one host with too little memory would cost every replica that already had the update. A session that joins later and cannot prepare is ejected, for the same reason.
- **`prepare`'s commands are judged by the refs that it returns.** Requests' commands come between its own, so neither a range of command numbers nor a `sync` can tell whose an error is.
- **`prepare`'s calls carry a step number that says they change nothing.** At first they were bare calls. An independent check, run by a model, ran one out of memory on one rank: with two streams that ended every replica at once, and with one it refused innocent requests' collectives.
  Workers now leave such a failure out of their ledgers, as they do a failed `put`. It refuses no messages either, unless it has sent or received one. A `step()` that `prepare` opens itself is an ordinary one.
- **A pool's job belongs to whoever submitted it.** The first rule took any thread that had ever had a `use` block for a request's. An independent check, run by a model, had `prepare` load on the pool that also served requests:
  the load was not pinned, and a restarted replica served other weights. Its restore was not kept either, and a request's load on a fresh thread was refused. A thread that nothing shows to be a request's now counts as `prepare`'s, which can only refuse.
- **One long request holds up only its own replica.** A replica that a block has held for 0.7 s goes to the back of the line, once. If it is still held after `retire_timeout_s` it is ejected, where 0.8.0 dropped every replica that had the update.
- **Requests see the update in one place,** `Rollout._show_if_half_way`, which comes after the first success. A record of the version belongs just before it.

## Measured

On 3 shared cores. The figures for 0.8.0 are from 32.

| 32 replicas, and an update of 1 s | 0.8.0 | Now |
|---|---|---|
| The update, in three runs with TLS beside 20,000 commands a second | 32 s, with no load | 3.12 to 3.14 s |
| Replicas that serve after a worker's death on the last, in one run | 0 | 31 |

## A lone replica

With one replica and a request of 50 s, an update kept every other request out for 54 s. Now it waits 0.7 s from the first request that it keeps out, opens the replica again, and asks for a second session.

| If the blocks outlast that | What is wrong with it |
|---|---|
| Wait for them, as in 0.8.0 | Everybody waits for the longest request. |
| Try again and again, briefly | Requests of over 0.7 s that overlap starve the update, and each try stalls the rest. |
| **A second session** | It needs memory, and a set-up's time. |

In three runs, no request waited over 0.73 s, and the update took 2.9 to 3.0 s.

While that is set up, the update still takes the first replica if it finds it idle. If it is refused, the update lets the blocks that were in its way end, and then waits as 0.8.0 did. Failing at once would have left a model
that fills its hosts, and always has requests open, with no way to be updated.

At first only a waiting request began this, so beside one long stream an idle service failed an update that a busy one took in a second. Now the update also gives way after half of `retire_timeout_s`, and at least 10 s, as if a request had come.
Doing so after 0.7 s would set up a second session for every slow request, though nobody waits. The first try counted the wait against the second session's `patience_s`, which with a long `retire_timeout_s` had already run out.

## Between steps

Such an update is the same rollout, except that it does not wait for blocks. On each session it keeps new steps out, waits for the open ones, and then opens the block that `exclusive` uses. Ordering the steps only as they are issued
would not do, since a step reads `state.weights` on the controller, and may do so twice.

- **Calls outside any step are kept out too,** as are threads of `fn`'s that lack its context. A pool's jobs are lent it: without that, a function that worked between requests stopped its replica for `patience_s`. Letting in threads that never had a `use` block would let in an engine that batches requests.
- **If `fn` fails, the block stays open until the session has ended,** so no step runs on half of it.
- **Open blocks on the first replica see the new weights while the others still serve the old.** To prevent that, every replica would have to stop at once. A record of the version would have to be made inside that block.

**Tests.** `tests/fleet/test_updates_between_steps.py`, `tests/fleet/test_long_requests.py` and `tests/fleet/test_waves.py`. `tests/fleet/test_supervisor_orders.py` runs the roster and the rollout through 2,000 seeded histories.
