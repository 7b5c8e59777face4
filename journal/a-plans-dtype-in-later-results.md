# A reduction's result had an earlier call's metadata

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** After one `allreduce` of a dtype with metadata, later results of that shape had it too. Also, `allreduce(x, out=x)` refused a big-endian `x`.
- **Cause.** The result took its dtype from the kept plan, and equality overlooks metadata. `out` was compared with the native dtype in which the sum is made.
- **Fix.** The result takes the input's dtype where that equals the plan's. An `out` of the other byte order is filled by a copy.
- **Tests.** `test_a_result_has_only_its_own_inputs_metadata` and `test_an_array_of_the_other_byte_order_*` in tests/collectives/test_counterparts.py.
