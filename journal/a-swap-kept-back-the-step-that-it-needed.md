# A waiting swap kept back the step that it needed

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** One request had a step on one stream, and inside it one on a second. Beside a client of the second stream and a swap in `exclusive`, all three hung, with no error.

**Cause.** A swap waits for half-issued steps, and meanwhile keeps new ones back, so that it cannot starve. The client was kept back at the head of the second stream's line, and the half-issued step waited behind it.
A step that waits for another thread's step hung in the same way.

**Fix.** A line is not kept back while a caller that is in a step waits in it. For the waits that nobody can see, a swap keeps steps back for only 2 s. Once the steps that it was waiting for have ended, it does so again, for twice as long.

**A rule that was weighed on paper.** With a fixed limit, long steps that overlap on two streams would starve the swap.

**What that fix broke.** An independent check of it, run by a model, showed that the next step begins before the swap looks again. If every step waited for another thread's, the swap never got in, and its holds kept doubling.
Now the streams whose steps have outlasted a hold stay held for as long again, while the others go. Renewing the hold at the awaited step's end was weighed first, but with two such streams each would begin a step while the other's ended.
The first version remembered only the latest hold's streams. Repeats of its test failed 2 times in 25, probably because streams then took turns.

**Still open.** The next such check showed steps that wait two deep. The middle stream outlasts a hold too, so both are let go at once. Nothing tells which of them needs the other.
`test_a_swap_comes_right_after_a_step_that_has_waited_for_another_held_stream` is an expected failure.

**Test.** `test_a_swap_that_waits_for_a_step_keeps_back_no_step_that_this_needs`, `test_a_swap_comes_right_after_a_step_that_has_outlasted_its_hold` and the one after it.

**Cost.** A swap can wait for several rounds of steps that stay open for over 2 s.
