# Queued `aio` sums used half a swap

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** Sums with large arguments were awaited before the program got a half-failed swap's error. They succeeded with 101, for 2 or 200, though the program's next call undid the swap.

**Cause.** The word that an error has been seen went behind a depth's line, but ahead of the `aio` calls that were still being pushed.

**Fix.** It now also waits for the `aio` calls that had begun. An error that is got inside `exclusive` waits only for that block's own calls, since the others come after the block.

**Cost.** A blocking call can overtake waiting `aio` calls, and its collective is then refused although the error has been got. Making it wait could deadlock an admitted step, and sending the word ahead of it would
let any unrelated thread permit the mixture again.

**Test.** `test_an_error_is_unseen_for_the_aio_calls_that_began_before_it_was_got`.
