# A dict of many arrays merged its dtypes

**Found by** an independent check of the clients and connectors, run by a model, as a lead.

**How it showed.** In a dict of over 64 arrays, `longlong` arrived as `long`, and `m8[s]` as `m8[1000ms]`. The numbers were right.

**Cause.** Such a dict lists each dtype once, and NumPy calls those equal.

**Fix.** They are told apart by their letter and their text too, which costs two more reads for each array. That alone did not keep `longlong`, which NumPy's own pickle loses, so it travels as its letter.

**Test.** `test_each_of_many_arrays_keeps_its_own_dtype`.
