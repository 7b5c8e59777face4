# An assignment skipped the worker that had made the class

**Found by.** An independent check of the fixes to classes, run by a model.

**How it showed.** The controller fetched a class that rank 0 had made, and later assigned one of its attributes. Every rank but 0 got the value.

**Cause.** Rank 0 numbers its own changes to that class whenever a reply holds it. The controller numbered its change from the copy that it had fetched, so rank 0 took that for an old one.

**Fix.** The controller's changes to a class that it did not make start far above any number that the maker can have reached.

**Test.** `test_an_assignment_to_a_fetched_class_reaches_the_worker_that_made_it`, in tests/codec/test_class_changes.py.
