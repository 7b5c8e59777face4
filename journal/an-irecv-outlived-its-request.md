# An `irecv` that was posted ahead shifted every later request

**Found by** an independent check of PyTorch programs, run by a model.

**How it showed.** A last stage posted its next `irecv` ahead, and a bad request raised before the `wait()`. The answers were `[1, 2, 'bad', 3, 4, 5]`, though `recover()` was called.

**Cause.** A value was judged as it arrived. A failure and `recover()` reached only receives that were still posted, and not one that the helper thread had filled.

**Fix.** A value is judged when a wait hands it over, for the command and step that wait. A failure or a `recover()` since it was posted voids it.
So it no longer spans an unseen error that came between the post and the wait either.

**Tests.** `test_an_irecv_that_was_posted_ahead_gives_a_bad_requests_value_to_no_other`, and the one that follows it.

**Cost.** A stage that posts ahead has one more request refused after each recovery. Each `irecv` is judged, and not only a command's first.
