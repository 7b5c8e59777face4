# A `sync` cleared another stream's unseen swap

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** After a stream had once had over 1,000 unread errors, its `sync` returned, and its next sum ran over another stream's half swap.

**Cause.** Errors that were summed up have no keys, so `sync` has the workers clear the stream's whole ledger. That included the entries which stand for other streams' failures.

**Fix.** Those stay, unless their root is on this stream. One that 10,000 later unseen failures have pushed out of the ledger cannot be told apart, and is still cleared. That was read in the code, and not run.

**Test.** `test_a_sync_of_a_stream_whose_errors_were_summed_up_clears_no_other_streams`.

**Cost.** None is known. It was not timed.
