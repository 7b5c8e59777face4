# Messages of packed dtypes

**Found by.** An independent check of the PyTorch backend, run by a model.

**How it showed.** `dist.send` of `float4_e2m1fn_x2`, `bits8` or `bits16` raised NumPy's `TypeError`. gloo sends them.

**Cause and fix.** Every tensor became an array of a dtype with the same name. A message needs no arithmetic, so such a tensor is now viewed as integers of its size.

**Cost.** Two such dtypes of one size are not told apart, as with gloo.

**Test.** `test_a_message_may_have_a_dtype_that_numpy_lacks`.
