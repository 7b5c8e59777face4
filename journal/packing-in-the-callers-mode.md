# Packing partial sums trapped on underflow

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** A worker that had enabled the underflow trap died of SIGFPE in a sum of 16-bit floats between hosts.
- **Cause.** Packing scales each number by its block's largest, and unlike the kernels it ran in the caller's floating-point mode.
- **Fix.** Packing and unpacking enter the default mode as the kernels do.
- **Test.** `test_packing_does_not_trap_*` in tests/collectives/test_extreme_floats.py.
