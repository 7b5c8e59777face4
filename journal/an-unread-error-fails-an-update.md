# A request's unread error fails an update

**Found by** a check of the supervisor, run by a model.

**How it shows.** A request outside `step()` fails on some ranks, and nobody reads its error. A collective in the next update's `fn` is refused, and the update fails.

**Cause.** [No collective spans an unseen error](no-collective-spans-an-unseen-error.md), and `fn` cannot see that one, since it belongs to the request.

**Left open, and not tried.** The failed command may have been half of a swap, or of any other change to what `fn` sums. An update that cleared the error would serve that mixture. Today's failure is prompt and is undone, and `step()` avoids it.

**Test.** `test_a_requests_unread_error_on_one_rank_fails_no_update_that_has_a_collective`, an expected failure.
