# A waiting result hid a hung worker

**Found by** an independent check of clients' records against the promises, run by a model.

**How it showed.** A rank hung on a stream with a depth. Another stream's sums needed a result that waited there, and 200 of them expired in 40 s with no error. 0.7.0 has the bug too.

**Cause.** [The fix for its siblings](a-line-hid-a-hung-worker.md) followed a line's wait for a block, but not its wait for an input.

**Fix.** Both are followed, through any number of lines. A withdrawal is charged as it happens, since its line may be empty at the monitor's next look.
An independent check of this fix, run by a model, found that a step which was withdrawn with its inputs was charged to nobody. It now counts against their lines.

**Cost.** A command of over 7 s on some ranks needs `busy` in this case too, as it does with no depth.

**Test.** `test_a_hang_is_reported_while_requests_wait_for_a_result_that_is_behind_it`, and the one after it.
