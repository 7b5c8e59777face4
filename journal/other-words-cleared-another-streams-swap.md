# Word of other errors cleared another stream's unseen swap

**Found by** the developer, a model, by reading two earlier fixes. Tests then showed both cases on running workers.

**How it showed.** A stream summed over another's half swap, whose error was unseen. In one case a `sync` followed over 10,000 of the stream's own unread errors.
In the other, the swap failed for want of an input whose error had been got earlier, and word of that was still behind the stream's waiting calls.

**Cause.** Workers inferred that the swap's error had been seen, from word of its root or of a `sync`. The [two](a-sync-cleared-another-streams-swap.md) [earlier](an-earlier-error-cleared-a-later-swap.md) fixes each mended one inference.

**Fix.** They infer nothing now. Only the controller's word that this very failure has been seen clears it, and a ledger never pushes it out.
To bound that memory, a stream hears only of the oldest unseen failure with each set of targets and failed ranks. When that is seen, the next is told first.

**A regression.** A command can fail on two ranks with two errors, and getting either clears it. At first only the one that the controller had heard first cleared it on other streams, so an older test failed in half of its runs.
`test_either_error_of_a_command_that_has_two_clears_it_on_another_stream` fixes that order.

**Tests.** `test_word_of_an_earlier_error_that_waits_in_a_line_clears_no_later_swap` and `test_a_streams_own_errors_push_out_no_other_streams_swap`. `test_another_stream_is_refused_until_the_last_of_many_like_errors_is_got` guards the hand-over.

**Cost.** The protocol has one more kind of word. Getting an error looks at each such set that has an unseen failure.
