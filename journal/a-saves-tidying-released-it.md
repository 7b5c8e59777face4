# A save's own tidying released it

**Found by.** An independent check of saved values, run by a model.

**How it showed.** A worker's host was draining, and another host had refused one part for room. The future succeeded, and then every copy was freed, with no fault and no release.

**Cause.** After its confirmation, a save sent the saver's `Release` to each host that it had asked but not used. The draining host had by then moved a confirmed copy there. So that was a real release, and the agents passed it on.

**Fix.** Tidying is a `Share` with no claims. That frees a hold only if it is not confirmed, and is passed on to nobody. A save that fails does release, and now follows any copy that has moved.

**Not kept, and wrong guesses.** A request of its own would read better. But an agent of 0.7.0 hangs up at one that it does not know, and so drops other saves' unconfirmed copies. It already treats an empty `Share` as wanted.

**Cost.** None.

**Test.** `test_a_saves_tidying_spares_a_copy_that_has_moved_to_a_host_that_refused_it` in tests/saved/test_lifetimes.py.
