# An error that was got earlier cleared a later swap's

**Found by** an independent check of the fixes to steps, run by a model.

**How it showed.** A program got a load's error, and then issued a swap that needed the load. An idle stream summed over the half swap, whose error was unseen.

**Cause.** Both errors have one root. The idle stream had yet to be told that the first was seen, and news of failures goes out ahead of such word.

**Fix.** News of a failure drops any waiting word that its root was seen. Getting the new error sends that again. Word that is already on its way out, or is held behind a stream's waiting calls, is not recalled. That was read in the code, and not run.

**Test.** `test_an_inputs_error_that_was_got_earlier_clears_no_swap_on_another_stream`.

**Cost.** None is known. It was not timed.
