# An update succeeded although its command had failed

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** An update loaded a truncated file, which failed on every worker. While `fn` still ran, a request read the `Ref` that `fn` had just assigned. `update` returned success,
the old weights served on, and no later session could be set up, since each repeated the broken `fn`. A suspicion of the same check also held: a coroutine that gathered its results with `return_exceptions=True` succeeded.

**Cause.** The update raised only errors that were still unseen, and any thread's or task's read marks one as seen.

**Fix.** It raises the first error of any command that was issued after it began. Failures are not forgotten while it runs, which they were once 1,000 had been released.

**Not chosen.** Counting an error as handled if `fn`'s own context had read it would have kept an old test as it was. But that guesses that reading is handling, and the gathering coroutine shows that it is not.
The manual already said that any failed command fails the update. That test's half about a request's error stays.

**Cost.** An `fn` that tries a command and falls back must now catch the error inside the command.

**Test.** `test_an_update_fails_with_its_command_whoever_has_seen_the_error`.
