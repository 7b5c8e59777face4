# A request got another's value

**Found by** an independent review of the manual's caveats, and an independent check of sums and messages, both run by models.

**How it showed.** A stage caught its own error and skipped its `send`, and that request got the next one's value. A thread's plain stages, between those of others' steps, swapped values with them.

**Cause.** Only its place on the link paired a value with its `recv`.

**Fix.** A call carries the number of its outermost `step` block, and so does each value that it sends. A `recv` that meets another number raises `MessageRefused`, and that link is refused until `recover()`.
Outside a block the number is zero. A value was judged in three places, and is now judged only in `_collectives/judge.py`.

**What failed.**

- Steps that healed by themselves, by dropping stale values, deleted a hand-over's only copy and hid hangs. So the rule only adds a refusal.
- A trial let a plain command pair with any step. Its random test still gave 45 wrong answers, all beside a thread with plain pipelines.
- Two gentler rules were weighed on paper, so that a stage which `run_in_executor` issues could still be answered. One takes a plain call for part of the block that is open. But another thread's `recv` at that moment makes the same calls.
  The other also waits for the block's end, to see that it gave that rank nothing. But a cancelled request's job can issue its stage during the next request's block. Both would guess, and permit. So that stage is refused at once, and the error names `asyncio.to_thread`.
- A trial lost the number when a line's thread issued a waiting call natively. That thread now always takes the Python path, and a test covers it.

**What stays open.** Outside any block nothing says which `recv` a value is for, so a skipped `send` still shifts the later ones. It makes the same calls as stages that run a step apart.

**Tests.** `tests/collectives/test_values_of_steps.py` and `test_random_steps.py`.

**Cost.** Each message has 8 more bytes, and each call in a step 9. Those calls are no longer issued natively. Stages that run a step apart, and lasting loops, must be outside blocks.
