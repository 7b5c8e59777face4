# A scale became zero

**Found by** a reading of the conversion of 8-bit floats, by a model, and then reproduced on a session.

**How it showed.** With `dtype="float16"`, an E8M0 scale of 2^-37 arrived as 0, which zeroes a whole block of weights.

**Cause.** The conversion checked only for overflow.

**Fix.** That type has no zero, so a zero after conversion is refused. Other types still round small values to zero, as any conversion does.

**Test.** `test_a_scale_that_would_become_zero_is_refused`, in tests/transfer/test_right_weights.py.
