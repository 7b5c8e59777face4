# An expiry waits for another's `exclusive` block

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A deadline of 0.1 s was reported after 4.5 s.

**Cause.** A withdrawn call still needs a place in the line, for its variables and for its revocation of messages, and a block keeps it out.

**Open, and not tried.** Giving it that place inside the block could refuse the block's own messages, and so end the generation. The place would have to be kept until the block ends.

**Test.** `test_a_call_that_a_block_keeps_out_expires_on_time`, an expected failure.
