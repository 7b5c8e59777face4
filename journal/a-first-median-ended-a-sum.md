# A first `np.median` ended another stream's sum

**Found by** an independent check of clients' records, run by a model.

**How it showed.** One stream summed numbers while another called `np.median` for the first time. The sum raised `AttributeError` on some ranks, and the generation ended with `CollectiveMismatch`.

**Cause.** NumPy imports `numpy.ma` lazily. The check for masks took that module from `sys.modules`, where it was only half made. That breaks the rule that streams share only finished values.

**Fix.** The check asks `numpy.ma.core` for the class, and accepts that it may not be there yet. No masked array can exist before its class does. The other reads of `sys.modules` on these paths either do the same, or
run only once an object of that module is in hand. It cost nothing.

**Test.** `test_a_sum_of_numbers_works_while_masked_arrays_are_being_imported`.
