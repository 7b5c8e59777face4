# A stream that was ordered after a failed swap ran over it

**Found by** the project's own known issues.

**How it showed.** A plain swap failed on one rank. Another stream's sum was ordered after it, by a later result, but had been issued before the controller heard of the failure. It gave 101, where a swap that succeeds gives 200.

**Cause.** Only the controller [told other streams](another-stream-summed-over-half-a-swap.md) of a failure, since a stream meets it at a different command on each rank.

**Fix.** A wait of all a stream's workers is one place on every rank. A command now follows it, at which each worker enters its own plain failures up to the awaited one. An error on all is thus alike everywhere.
Those entries last until the controller has judged each failure.

**A regression,** found by an independent check of this fix, run by a model: an error that the program had got while other ranks were still in its command refused the ordered stream, since it had yet to be judged.
Getting it now clears those entries too. `test_an_error_that_was_got_while_other_ranks_still_worked_refuses_no_ordered_stream` shows it.

That check found a second: each wait walked all of a worker's failures, so a backlog of 8,000 requests, a quarter of them bad, took over 70 s. Each is now looked at once (`test_a_backlog_of_results_that_cross_streams_has_each_failure_looked_at_once`).

It also found that an order through a third stream did not count. A stream now follows whatever the awaited command had followed, and nothing later (`test_a_sum_that_is_ordered_after_a_failed_swap_through_a_third_stream_mixes_nothing`).

**What stays open.** A command with no such order can still run over the mixture. If it was issued while the swap ran, it could mix versions even if the swap succeeded.
If it was issued earlier, it makes the same calls as a long job beside a request that failed and was handled, and no word that the error was got could reach it. So refusing it would fail that job for every such request (`test_another_streams_job_outlives_a_bad_request_that_was_handled_while_it_waited`).
Word that skipped the queue would not do either, since the job may reach its sum before anybody could have got the error.
A wait of only some workers orders nothing here either: the others would lack the entry, and an error on all would look like half a swap.

**Tests.** `test_a_sum_that_another_stream_got_before_the_controller_heard_of_a_failed_swap_mixes_nothing` and the one after it. `test_a_sum_that_was_queued_on_another_stream_before_a_failed_swap_mixes_nothing` is an expected failure.

**Cost.** One small command for each stream that a barrier or a result waits for, while that has unfinished commands. The protocol has one more command and one more word.
