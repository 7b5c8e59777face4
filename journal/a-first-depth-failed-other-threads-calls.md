# Opening the first depth failed other threads' calls

**Found by** an independent check of the fixes of commands, run by a model.

**How it showed.** While one thread opened a stream with a depth, others that passed refs between streams got `IndexError`. In 0.7.0 their commands failed for a withdrawal that never happened.

**Cause.** One stream had its line, and gave its refs aliases, before the next had any.

**Fix.** All lines are made first, and a call on a stream that is not ready waits for the opening.

**Cost.** None.

**Test.** `test_refs_may_pass_between_streams_while_the_first_depth_opens`. Only the check's own script covers the aliases.
