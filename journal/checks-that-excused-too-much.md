# Checks that excused too much, and three failures by chance

**Found by** an independent review of the checks, run by a model. None of these changes costs the product anything.

| The check | What it let pass | Now |
|---|---|---|
| `alarms` of the update runs | After one fatal fault, every failed update, and every request that failed with its session | The error must name a generation that a fault struck, at most 10 s before the call began. A `CommandError` must be that update's own. |
| `alarms` of the main runs | `FleetFull` until 10 s after any fault had healed, whatever the room | Faults, or an old generation's workers, must also have taken more hosts than are spare, until 3 s before the start gave up. |
| Tests that count the controller's bytes | Whatever the review of slow holders did, since they put it off for 600 s | It runs after its default 3 s, and a sooner one fails the test. Only the controller's own speed is made up, so that the counts stay exact on a busy machine. |
| A cancelled future is done | A wait of 60 s | No wait, since [`cancel` was mended](a-cancelled-future-was-pending.md) |

`tests/promises/test_alarm_checks.py` gives the first two records that are just right and just wrong.

Two deleted tests stay deleted, since each required a cause of wrong answers:

- Pickling a large object off the event loop let a task change it first. `test_aio_capture.py` requires the opposite, and `test_a_full_queue_blocks_neither_the_loop_nor_another_stream` covers the waiting.
- An idle worker's thread that passes values on belongs to no command. `test_a_lasting_thread_is_refused_every_kind_of_call` requires its refusal.

## Failures whose causes had only been guessed

| Failure | Cause | Evidence |
|---|---|---|
| A chat client that left was answered for minutes. | `wait_for` dropped the cancellation, as guessed. | The test's own steps, in a loop on one server, failed at the 26th try with `wait_for` put back. They passed 300 times without it. |
| 64 workers used up an agent's descriptors behind a late relay. | The relay was waiting for a core, beside 64 busy workers. | On a busy machine, `/proc/PID/schedstat` showed it running for 0.4 s of the first sum's 9.5, and runnable but waiting for 5.6 s. [The bound](links-piled-up-behind-a-late-relay.md) kept the agent at 61 descriptors. |
| 600 pushes starved a link. | Its thread was queued for the lock of the idle connections. | That was [found and mended later](paused-or-held.md), and the test no longer runs alone. |
