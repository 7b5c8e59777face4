# A cancelled request's thread shifted every later answer

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** A request was cancelled inside `async with step()` while `asyncio.to_thread` pushed its first stage. The answers were `[0, 'cancelled', 1, 2, 3]`.

**Cause.** The stage was issued after its block had ended, as a plain command. The block had issued nothing, so nothing was revoked.

**Fix.** Leaving a block takes it out of its opener's context, in the same native call. A context that still holds an ended block has outlived it, and its calls raise `Refused`.
A call that is just being numbered as the block ends needs no lock: it carries the old step's number, so no other step can take its value.

**A wrong guess.** Comparing the caller with the block's opener would need no native code. But a task that starts after the block inherits it too, and would be refused.

**Test.** `test_a_thread_that_has_outlived_its_step_issues_no_stage`.

**Cost.** A background task that begins inside a step must open blocks of its own, or be started outside.
