# A `get` after a timeout missed a change that the program knew of

**Found by** reading the fix for [timed-out `get`s](timed-out-gets-piled-up.md), and reproduced by a model.

**How it showed.** A `get` timed out. A worker's thread then changed the value and set a key, and the program waited for that key. Its next `get(timeout_s=60)` had the old value.

**Cause.** That `get` took over the earlier fetch, since only commands counted as a reason to ask again.

**Fix.** A `get` asks again if its time left is over twice the age of the earlier fetch. That age at first included the wait for the command, so an independent check, run by a model, still got an old 1.6 MB with 5 s to spare. It now counts from the last timeout at which the command was unfinished. For a value of up to 1 MiB it always does, and takes the earlier one only if the new one is late.

**Cost.** A short poll and then a patient one move the value twice, as does any resumed poll of a small value.

**A fix that was undone.** It also dropped the earlier fetch whenever `session.store` had returned anything new. An independent check of it, run by a model, showed that loops of short polls then never got
their value if they read two flags in turn. Remembering more reads would still have starved a loop that shows a counter of progress.

**What is left.** The pause between two polls still counts towards that age. Always asking again was not built: on a slow link, a large fetch that nobody waits for would hold up its stream. A poll that is too short for a fetch of its own still takes the earlier value. No fix is possible for that, since it makes the same calls as the loop in
`test_polls_get_the_value_beside_calls_of_the_store`, which would never end if each poll asked again. A coroutine does not say how long it will wait, so it takes over any fetch that is still under way.

**Tests.** `test_a_poll_of_a_small_value_sees_a_change_that_the_store_has_told_of` and the three after it, in tests/commands/test_sync_and_polls.py. tests/commands/test_open_commands.py has what is left.
