# A failover brought back the old weights

**How it showed.** The manual's swap changes one session. Its standby, and every later session, had only run `set_up`, so the next switch served the old weights with no error.

**Fix.** `Supervisor.update(fn)`, and `use()` blocks for it to run between. Each session notes the last update that succeeded on it, and requests go only to sessions that have
the one update that is *shown*. That single rule covers standbys, drains, `replace()` and sessions that finish their set-up late, so none of those has a case of its own.

## Decisions

The alternatives were reasoned through, and not built.

| Question | Chosen | Why not the other way |
|---|---|---|
| How a block begins | It adds a bare lock to the session's set, and then checks that the session is still open. The scheduler closes a session first, and then counts. | A message to the scheduler costs each request two wake-ups. A shared lock can be left held by Ctrl-C. |
| Overlapping blocks | New ones wait once an update does. | Waiting for a moment with no block starves the update under any steady load. |
| A block inside a block | It may join the outer one's session while that is closed, but lets no third in. | It would wait for an update that waits for its outer block. Chains would starve the update. |
| Which errors count | Unseen errors of commands numbered after `fn` began. The first version forgot a `sync()` in `fn` itself, which now follows the same rule. | `sync()` raises the oldest unseen error, so one aborted request would fail an update, and cost every session. |
| A session lost while `fn` runs | The update fails. | `fn` may be what killed it. A retry could then kill every session in turn. |
| Ctrl-C, or a cancelled await | The same as a failure | Going on would leave no way out of an `fn` that hangs, and nobody to tell of an error. |
| Callers of `current()` | `fn` runs in `exclusive()` on a session that was ever given to one. A failure ends the session before that block ends. | Always using `exclusive()` would hang an `fn` that pushes from a thread pool. Never using it lets such a caller sum half an update. |
| A set-up that is under way | The update waits only for one that has reached the previous `fn`. | Waiting for all adds a whole set-up to an update. Waiting for none discards every new standby while updates come back to back. |
| The previous `fn` no longer works | With no session left, a new one skips it if an update waits. | Nothing could mend a service whose old checkpoint had been deleted. |

## Measured

On a shared 32-core machine, with other tests running. Entering and leaving a block takes 2.9 to 3.3 µs, and `current()` 1.0 µs.

An update that puts 512 MiB on four workers over loopback, three times each:

| | `update` took |
|---|---|
| Pushed inside `fn` | 0.33, 0.14, 0.20 s |
| Pushed before with `keep=True`, as the manual shows | 0.052, 0.045, 0.047 s |

## What a check found

An independent check, run by a model, recorded every rank's version in each answer, under kills, pauses, drains, resizes and failing updates, with and without TLS. Of about 310,000 answers none was mixed,
or older than an update that had returned. That record and directed scripts found these.

| Found | Cause | Mended by |
|---|---|---|
| 1 of 22 updates whose command failed on every rank returned normally. | A `sync()` of a caller of `current()` had taken the error, and the update looks only for unseen ones. | The rule now goes both ways: during an update, each side's `sync` leaves the other's errors. Then 48 of 48 raised. |
| Waiting requests got `RuntimeError`, in 4 of about 760 restarts after failed updates, on one core. | The session kept its I/O thread's id until it had joined that thread. The thread for the restart began in between, got that id, and was taken for a finalizer. | The I/O thread clears its own id. None of 429 restarts then raised, and a test forces the order. The first guess, a table that changed during a request's iteration, was wrong: 412 killed sessions showed nothing. |
| Requests got a cancelled update's weights up to 7 ms after the call had raised. | The scheduler notices only at its next turn. | The caller marks the update, and requests read the mark. Waking the scheduler would only shorten the gap. |
| After one `OSError` of a restart's `set_up`, `serving` stayed 0. | Only a request tried again, and a load balancer sends none while its probe fails. | Reading `serving` tries again, with the usual back-off. |
| Requests went to a silent replica, and failed, beside a healthy updated one. | The silent one counted towards half way. | Only those that routing would choose count. |
| An update that was retried in a loop kept a request waiting for the whole 8 s. | It took each new session first. | Waiting requests go first: 0.25 s. |
| An `fn` of 18 s ran in three set-ups at once, for one missing replica. | It seemed hung, beside earlier set-ups that had no `fn`. | Its own time counts towards that limit. |

Left as they are: choosing a replica counts every open block, so 10,000 blocks at once took 3.6 s to enter, and 1,000 took 0.06 s. `close` gives each busy replica its 7 s in turn.

**Tests.** `tests/fleet/test_update.py` and `tests/fleet/test_serving_through_updates.py`.
