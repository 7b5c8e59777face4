# What `current()` cannot tell a supervisor

**Found by** independent checks of the supervisor, run by a model. All four stay open.

| How it shows | Why it was left | Expected failure |
|---|---|---|
| A request that pauses during a restart for a drain gets `SessionClosed`. | The session could be kept for all of `retire_timeout_s` while anything refers to it. But an idle thread's variable does, so the ordinary loop over `current()` would be down for 60 s in place of 10. | `test_a_request_may_pause_for_long_during_a_drain_that_needs_a_restart` |
| So does one whose dispatcher has asked again. | The same: in `model = supervisor.current()`, the waiting caller itself still refers to the old session. | `test_a_request_that_was_handed_on_may_pause_while_others_wait_for_its_slots` |
| An update's pool [is refused](an-update-waited-for-a-thread-that-it-kept-out.md), or hangs, on a session that was lent. | A pool's thread cannot be told from a request's. Letting in threads that are younger than the update would show half a swap to a server that starts a thread for each request. | `test_an_update_may_use_a_thread_pool_after_replace` |
| A `preload` that checks `WORLD_SIZE` refuses a drain's trial. | A false size would hang a `preload` that waits for all ranks. Ignoring the refusal would restart a healthy service onto a host that lacks a module. | `test_a_drain_moves_a_session_whose_preload_checks_its_size` |
