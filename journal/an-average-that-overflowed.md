# An average of finite numbers was infinite

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `avg` of float32 near 3e38 was `inf`. So were bfloat16 and float64 near their limits.
- **Cause.** The sum overflowed before it was divided.
- **Fix.** A second sum, of the numbers over 1,024, is used wherever the first is not finite. All other results keep their bits. Scaling alone would lose
  small numbers, and a wider type would change every result's rounding. The cost is that a host's partial average is twice as large on the network.
- **Test.** `test_an_average_of_finite_numbers_is_finite` in tests/collectives/test_extreme_floats.py.
