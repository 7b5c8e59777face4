# Strings of no width arrived as garbage

**Found by** an independent check of sums and messages, run by a model.

**How it showed.** `np.strings.partition` gives the dtype `S0` where no line has the separator. `allgatherv` of such an array returned uninitialized memory.

**Cause.** `np.empty` widens `S0` to `S1`. So the result had a byte for each element, and no sender filled it.

**Fix.** Every result of a collective or a `recv` is made by `np.ndarray`, which keeps the dtype. It cost nothing.

**Test.** `test_strings_of_no_width_arrive_unchanged`.
