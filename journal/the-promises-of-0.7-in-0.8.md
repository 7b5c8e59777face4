# The promises of 0.7.0 in 0.8.0's manual

**Found by** an independent comparison of the two manuals, run by a model. It listed 23 places where the later one promised less.

Each was read against the code, or the entry for its fix. No code was changed. A promise that had been narrowed to match a bug has its words back, and the bug is listed.

| Promise of 0.7.0 | What changed, and why | Outcome |
|---|---|---|
| A supervisor keeps a value until its own end. | It lasts a day if that end cannot be seen, since a pause had lost the value. | Upgrade step. A death just after a move has [its own entry](a-busy-programs-death-pinned-its-weights.md). |
| SIGTERM ends an agent. | [A wait replaced a loss.](a-stopping-agent-gave-up-last-copies.md) | The upgrade step names supervisors too. |
| A process keeps its authority while `ca.crt` is missing. | After a pause, [a refusal replaced trust in a removed one.](processes-went-back-to-old-certificates.md) | Upgrade step |
| A flooded port drops its oldest connection. | [It refuses unknown addresses,](strangers-connections-ended-a-session.md) where sessions ended. | Upgrade step, and listed |
| `update` raises if one of its commands fails. | Not if `fn` has caught the error, as in 0.7.0's code. [Keeping the words stopped every restart.](a-caught-error-stopped-every-restart.md) | **The words stay narrower.** |
| Half of the replicas serve during an update. | Fewer, if most were lent, since [old weights had answered after new ones.](old-weights-after-new-ones.md) | Two new upgrade steps |
| New requests wait for `fn`. | After 2 s they go first, since [the wait hid a hang.](an-update-hides-a-hung-worker.md) | Upgrade step |
| A switch comes after about a second of silence. | Silence only to the controller takes [1.5 s in place of 6.5 s.](a-host-silent-only-to-the-controller.md) | Words restored. The changelog has the number. |
| A drain moves a supervised session. | [A wait replaced an outage.](a-drain-restarted-onto-an-unfit-host.md) | New upgrade step |
| A full fleet says so on time. | It still does. With some room, [a wait replaced a wrong `FleetFull`.](a-search-gave-up-while-it-found-room.md) | New upgrade step |
| A supervisor that lacks a replica keeps its place. | So does one that must replace a replica, which small sessions had starved. | Upgrade step |
| `status` takes part of an id, and `--stack` kills no worker. | [A refusal replaced another session's status.](status-showed-another-session.md) The signal kills none. | Upgrade step. The short `sleep` is listed. |
| Saves and restores hold up no command. | Their callers can wait, in place of [a deadlock](saves-came-between-stages.md) and [a stranger's class.](restored-objects-had-a-strangers-class.md) | Two new upgrade steps |
| Any session restores whatever a worker can return. | Refusals replaced a stranger's class and [a crash.](another-pythons-bytecode-killed-its-restorer.md) | New upgrade step for another Python |
| A handle's size, and 250,000 saves a host | A handle with `axis` holds what makes a cut exact. The number of saves is the same. | **Such a handle stays larger,** as the changelog's costs say. |
| A handle works in another program. | 0.7.0 refuses the new format. | The upgrade step names a rollback. |
| A deadline bounds the wait in the controller. | It was narrowed to match two late expiries. | Restored, and listed |
| A stream holds 16,384 commands or 64 MiB. | It was narrowed to match [the fix of a deadlock.](an-aio-call-deadlocked-an-admitted-step.md) | Restored, and listed, with an upgrade step |
| A cycle of waits gives `WorkerStuck`. | It was narrowed to match [the fix of a false alarm.](busy-did-not-cover-a-wait-for-ones-own-thread.md) | Restored, and listed, with an upgrade step |
| `out=x` needs no copy. | With a signal handler, [a copy replaced a torn save.](a-handler-can-save-half-an-array.md) | **The copy stays,** with a new upgrade step. |
| Ranks get a signal and 30 s. | They still do. The programs that they started now get 30 s too. | Upgrade steps, and listed |
| A vLLM request fails after four lost steps in a row. | Also after twelve with no token, where [0.7.0's code failed it after four.](two-limits-of-the-vllm-executor.md) | Upgrade step |
| How often a fault changes vLLM's text | The figures had been dropped. | Restored, with [a later run's.](bfloat16-text-after-a-fault.md) They were not measured again. |

## The bugs that this lists

| Test | Why it is left |
|---|---|
| `test_a_call_whose_change_waits_expires_on_time` | A withdrawn call must still bring its change, so it [needs its place first.](an-expiry-waits-for-a-block.md) It never runs late, as it did in 0.7.0. |
| `test_an_aio_push_keeps_a_short_deadline` | Breaking a push off closes its connections. With no floor, an overloaded service would dial them again for each request. The test is a race: it passed in 2 of 5 disturbed runs, and in none of 20 others. |
| `test_aio_calls_keep_to_the_lines_limit_while_a_step_is_open` | At the smaller limit, the step's rest must overtake earlier `aio` calls, which breaks their order, or deadlock. |
| `test_a_thread_that_never_sends_hides_no_cycle_inside_busy` | A thread that will send looks like one that will not, and the program has declared that time. |
| `test_an_update_does_not_come_between_stages_that_are_in_no_block` | The manual had this only as a caveat. Two requests of one command each, which must see the update between them, make the same calls. |
