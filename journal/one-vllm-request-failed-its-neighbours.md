# One vLLM request failed its neighbours

**Found by.** An independent review of the manual's caveats, run by a model.

**How it showed.** A request whose logits processor raised cost four sets of workers, and then failed together with every request that was running beside it.

**Cause.** Each request in a lost step took the blame, and they were batched together again on the next workers.

**Fix.** After two lost steps with no new token, a request runs alone until its next. If the cache has no room for it, the running requests take turns with it until there is.

**Not chosen.** Failing a request at its first exception would also fail one that met a passing lack of memory. So a bad request still costs four sets of workers.

**Cost.** After two quick faults, requests compute their caches one after another.

**Test.** `test_a_request_that_kills_its_workers_fails_no_other`.
