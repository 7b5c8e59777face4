# A chat request lost its limit on waiting

**Found by.** An independent check of the example servers, run by a model, as a lead.

**How it showed.** With `--max-wait 2` and a frozen worker, a new request waited for the whole restart, and could have waited 600 s.

**Cause.** One field held both a text's deadline and whether it may be refused for lack of room. Losing a replica cleared it.

**Fix.** Until one of its steps has succeeded, a text waits for a replica only until its first deadline.

**Cost.** Such a request gets a 503 if the restart outlasts `--max-wait`, as do those that come just after it. It hears that only once the frozen worker has been found.

**Test.** `test_a_text_that_meets_a_frozen_replica_keeps_its_limit_on_waiting`.
