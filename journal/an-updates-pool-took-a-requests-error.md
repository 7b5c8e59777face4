# An update's pool took a request's error

**Found by.** An independent check of the operator's tools, run by a model. No release had it.

**How it showed.** `fn` loaded through a pool that `set_up` had made. The job's `sync` raised an earlier request's error, and the update failed.

**Cause.** [An earlier fix](a-requests-sync-took-an-updates-error.md) took every thread that was older than the update for a request's.

**Fix.** A request's thread or task is one that has been in a `use` block.

**Cost.** A helper thread that calls `sync` after its request's block has ended counts as the update's, as in 0.7.0, unless it has a copy of the request's context. The request's error then waits for a later `sync`.

**Test.** `test_a_sync_in_a_lasting_pool_of_the_update_leaves_a_requests_error`.
