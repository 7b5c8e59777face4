# A bare axis cut attention heads

**Found by** the tests that were written with checkpoint rules; the manual only warned of it.

**How it showed.** `{"*q_proj*": 0}` gave each of 2 workers 1.5 of 3 heads, with no error.

**Cause.** A tensor's shape does not say how many heads it holds.

**Fix.** The `config.json` beside the checkpoint does. A split without `heads=` is refused if it cuts a head of a tensor with one of the usual names. Moving the cut to the nearest head was rejected: it would silently change the
shapes that a working program gets. A program that means to cut anywhere says `Split(axis, heads=length)`.

**What is left.** Without a `config.json`, or under other names, heads cannot be known, and the split is the one that was asked for.

**Test.** `test_a_bare_axis_that_cuts_a_head_is_refused`, in tests/transfer/test_right_weights.py.
