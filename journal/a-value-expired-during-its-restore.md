# A value expired during its restore

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** 60 values with `ttl_s=8` were restored together from a slow host. 28 raised `Unavailable`, and were gone.

**Cause.** A restore renewed its value only at the call, and then stood in line.

**Fix.** It renews the value whenever a quarter of `ttl_s` has passed, until it ends.

**Not kept, and wrong guesses.** A claim for each restore would double a small one's messages. It would also let any session restore a value that its saver has released and only a supervisor keeps.

**Cost.** None for a restore that is shorter than that.

**Test.** `test_a_value_does_not_expire_while_its_restore_waits` in tests/saved/test_lifetimes.py.
