# An error that an update caught stopped every restart

**Found by.** An independent check of the supervisor's fixes, run by a model.

**How it showed.** `fn` tried a cache, caught the error and fell back. Once the cache had gone and a worker died, no session could be set up. 0.7.0 recovered.

**Cause.** An earlier fix failed an update for every error of its commands, even one that `fn` had handled. See [that fix](an-update-succeeded-though-its-command-failed.md).

**Fix.** An error is handled only if it was raised in `fn`'s context. The first try missed errors that `sync` raises, which leave by another path. An `fn` that gathers its errors and ignores them succeeds, as one that catches them does.

**Cost.** An error that a pool's thread catches still fails the update, unless that job has a copy of `fn`'s context.

**Test.** `test_an_error_that_fn_catches_fails_neither_the_update_nor_a_later_session`.
