# An update during a cut pinned the old weights

**Found by** an independent check of the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** A holder was cut off for longer than `ttl_s`, across an update. The released weights were then copied back, and the last agent did not exit at SIGTERM.

**Cause.** The cut holder kept them for a day. The other remembered the release only for `ttl_s`, and the program did not repeat it, since that one had every part.

**Fix.** Every holder [now has the day's claim](a-cut-that-healed-host-by-host-lost-weights.md), so it remembers the release for as long. The program also repeats it to each host that did not answer.

**Cost.** A dead holder is dialled about 100 times in the next day.

**Test.** `test_a_holder_that_returns_after_the_time_to_live_hears_that_a_claim_was_released`.
