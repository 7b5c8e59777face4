# A call that was only waiting had `recover()` refused

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** Beside a thread of plain commands and one of `exclusive` blocks, a fifth of recoveries raised `Refused`, and named the caller's own step as another thread's plain command.

**Cause.** Until a call has noted its number, any later command may be that call. This doubt began before the call waited for a block or for room.

**Fix.** It lasts only while the call is being numbered.

**Test.** `test_a_plain_call_that_is_kept_out_refuses_no_recover`.

**Cost.** None is known.
