# A damaged config.json turned off the check for cut heads

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Beside a truncated `config.json`, a bare axis cut attention heads in two with no error.

**Cause.** A file that could not be read was taken for none.

**Fix.** The error is kept, and raised if a split needs the file. Raising it at once would refuse folders that hold another program's `config.json`.

**Test.** `test_a_damaged_configuration_refuses_only_the_splits_that_it_would_have_checked`, in tests/transfer/test_right_weights.py.
