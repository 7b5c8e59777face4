# Three arguments that were taken wrongly

**Found by** independent checks of shards and of suspected wrong answers, run by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `keep=1` or `keep=None` ended the generation with `LinkFailed`. | It reached the worker's strict decoder as it was. | It is made a `bool` first. | `test_keep_may_be_any_truth_value` |
| `dtype="float32"` left 8-bit floats as they were, though no page said so. | They were spared because their scales are other tensors. | They are converted. Widening is exact, so the scales still apply. | `test_eight_bit_floats_are_converted_too` |
| `to_tensor` gave wrong values for a big-endian bfloat16 array. | It viewed the bytes as native integers. | It raises `ValueError`, as for other dtypes. | `test_an_array_of_the_other_byte_order_is_no_tensor` |
