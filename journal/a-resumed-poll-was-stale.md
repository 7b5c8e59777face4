# A `get` after a timeout missed a change that the program knew of

**Found by** reading the fix for [timed-out `get`s](timed-out-gets-piled-up.md), and reproduced by a model.

**How it showed.** A `get` timed out. A worker's thread then changed the value and set a key, and the program waited for that key. Its next `get(timeout_s=60)` had the old value.

**Cause.** That `get` took over the earlier fetch, since only commands counted as a reason to ask again.

**Fix.** A `get` asks again if its time left is over twice the age of the earlier fetch, which is never so in a loop of equal timeouts. A shorter one asks again if `session.store` has
told the program anything since. A `set`, an `append` and a read that repeats the last call and its answer tell nothing, so a loop may also check a flag.

**Cost.** A short poll and then a patient one move the value twice. Polls that are shorter than the transfer, beside a stream of news from the store, are refused after 10 s, as they are beside another stream.

**What is left, and why no fix is possible.** The news can also come by a file or a socket. A short poll after that makes the same calls as the loop in
`test_polls_that_are_each_shorter_than_the_transfer_get_the_value`, which would never end if each poll asked again.

**Tests.** `test_a_poll_sees_a_change_that_the_store_has_told_of` and the two after it, in tests/commands/test_sync_and_polls.py. tests/commands/test_open_commands.py has what is left.
