# An update succeeded although its command had failed

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** An update loaded a truncated file, which failed on every worker. While `fn` still ran, a request read the `Ref` that `fn` had just assigned. `update` returned success,
the old weights served on, and no later session could be set up, since each repeated the broken `fn`. A suspicion of the same check also held: a coroutine that gathered its results with `return_exceptions=True` succeeded.

**Cause.** The update raised only errors that were still unseen, and any thread's or task's read marks one as seen.

**Fix.** It raises the first error of any command that was issued after it began. Failures are not forgotten while it runs, which they were once 1,000 had been released.

**A wrong turn.** At first even an error that `fn` itself had caught failed the update. That [stopped every restart](a-caught-error-stopped-every-restart.md) of a program that falls back, so such an error, gathered ones included, counts as handled.

**Test.** `test_an_update_fails_with_its_command_though_another_has_seen_the_error`.
