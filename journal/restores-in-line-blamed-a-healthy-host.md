# Restores in line blamed a healthy host

**Found by.** An independent check of saved values, run by a model.

**How it showed.** During a drain, about 8,000 of 12,000 gathered restores raised `Unavailable` for live values. Releasing one value in a line did the same to hundreds of restores of another.

**Cause.** Restores share a record of failing hosts, so that each need not wait for the same one. "It does not have the part" counted as a failure, two failures 4.5 s apart as one long one, and a restore then raised on the search from before its wait.
A host that had been silent once was also never asked again by that restore.

**Fix.** A failure is shared only if a fresh search says that the host still has the part. Failures over a second apart are separate, and a record or a silence is forgotten after 5 s. A host that fails quickly gets a try from each restore.
`Unavailable` always follows a fresh search.

**Not kept, and wrong guesses.** The first fix gave right answers, but the 12,000 did not end within 110 s, since each still tried the drained host first. Dropping the pause before the retry was not enough. Now one such miss has all that are in line search again first.

**Cost.** Restores that are in line when a value moves or goes search twice.

**Test.** `test_a_host_that_no_longer_has_one_value_is_not_given_up_for_others` in tests/saved/test_lifetimes.py.
