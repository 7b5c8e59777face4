# A tensor's subclass that 0.7.0 saved could not be cut anew

**Found by** an independent check of upgrades and the operator's tools, run by a model. 0.7.0 gave the right numbers.

**How it showed.** Its restore on another number of workers failed with "axis cannot cut the value".

**Cause.** The refusals of new saves were applied to values that had already been confirmed.

**Fix.** In format 1, a dense subclass is cut unless it pickles itself, or its attributes hold arrays or differ between the parts that a worker reads.

**Cost.** None.

**Test.** `test_a_subclass_of_format_1_is_cut_anew_unless_its_attributes_differ`.
