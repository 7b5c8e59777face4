# A bad request whose client had left ended the generation

**Found by** the project's own known issues, and a random load of pipelines and sums, all of whose sessions ended.

**How it showed.** A request in `step()` failed on some ranks, and nobody read its error. The stream's next sum across those ranks ended the generation.
So did a `recv` on another branch, or one after a request that had failed ahead of its stages. An update's collective was refused, which replaced the session.

**Cause.** The refusal is right, since the request may have grown one rank's cache and not another's. The ending was meant for a stream that would be refused for ever. But `sync` can still raise a lost error, and the program was given no time to call it.

**Fix.** A step's lost error ends the generation only after it has caused refusals for 5 s, however old it is. The refusal says to call `sync` until it returns, and the manual's loop does.
An update's collectives overlook steps' failures, and clear none: sessions that have served no request repeat an update, so it cannot depend on a request's state.

**A first fix fell short.** An independent check of the fixes, run by a model, showed that the departed request's own refusal started the clock, so a quiet service's next request ended the generation. A pause now counts as at most 0.5 s.

**Rules that were weighed on paper.** Each would let a service go on with no `sync`, and each permits on a guess.
If `recover()` cleared steps' errors, or a refusal counted as getting its cause, another client's retry would clear the failed `send` that was to grow this client's cache, whose next step would then sum unlike caches with no error.
Counting a failure only against workers that got part of its step would miss a change that has a step for each rank.

**What stays open.** Healthy requests are refused until that `sync`. Their expected failures were first removed, which an independent check called weaker, so they are back:
`test_a_sum_that_spans_stages_needs_no_sync_after_a_bad_request_whose_client_has_left`, `test_a_bad_request_that_fails_ahead_of_its_step_stops_no_other` and `test_a_bad_request_where_branches_meet_stops_no_other_branch`.

No rule can close them. `test_no_retry_sums_caches_that_a_departed_clients_request_has_left_unlike` also has a step that fails in its last stage, a `recover()` and a sum, but there the sum would be wrong.
Only what the functions wrote differs, so any rule that answers one answers the other. Ending nothing would leave the stream refused for ever. Raising the lost error from another request's fetch would have its handler undo the wrong request.
Only the program can say that the workers are alike again, and `sync` is how it says so.

Outside a step the same failure makes the calls of a swap for each rank, so it still ends the generation at once, and fails an update:
`test_a_request_that_one_replica_cannot_load_ends_no_sum_of_all_on_its_stream` and `test_a_requests_unread_error_on_one_rank_fails_no_update_that_has_a_collective`.

In two later runs of the random load, one with `sync` and one without, 5 of the 24 sessions with no broken `exclusive` block ended, and none for a lost error. Each had stages that skip their `send` on purpose, and ended in a cycle between a `recv` and its sender's next collective.
A skipped `send` followed by a sum gives that same report here and on 0.7.0.

**Tests.** `tests/collectives/test_clients_that_leave.py`.

**Cost.** A service that never calls `sync` is now refused for 5 s before its generation ends, where it ended at once.
