# A depth's line hid a hung worker

**Found by** an independent check of commands, depths and `aio`, run by a model, and one of clients' records.

**How it showed.** One rank hung outside a collective while the other idled. With the line full and the caller blocked, no error came in 25 s, against 8 s with no depth. Nor did one come while another stream's requests all expired behind a swap that waited for the hung stream.

**Cause.** The monitor heard only of withdrawals, and charged them to their own stream, where nothing was running.

**Fix.** If callers are blocked or expiring behind a line, the workers that hold it up owe progress. A line behind a block is held up by the line with the oldest epoch.

**Cost.** A command of over 7 s on some ranks now needs `busy` in those two cases, as it does with no depth.

**Test.** `test_a_hang_behind_a_full_line_is_reported` and `test_a_hang_that_keeps_a_swap_waiting_is_reported_while_other_streams_requests_expire`.
