# A refusal that a stage caught shifted values, or blocked a sender

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** A stage that caught `MessageRefused` for each micro-batch later got an earlier batch's value. A healthy sender of two large values to it was called stuck.
And after a stage had ignored its refused `send`, another thread's `recover()` was allowed between the stages, so the `recv` got the next request's value.

**Cause.** Three rules disagreed about a command that had been refused and ran on. Its receives were refused, but could still take a value that had come. Its values were kept for it. And a refused `send` was not noted at all.

**Fix.** Any refusal is a failure of its command. That command takes no more values, so those for it are dropped.

**Tests.** `test_a_command_that_has_caught_a_refusal_takes_no_more_values_and_blocks_no_sender` and `test_recover_is_refused_between_a_stage_that_ignored_its_refused_send_and_the_next`.

**Cost.** None.
