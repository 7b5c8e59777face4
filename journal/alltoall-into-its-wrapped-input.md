# `alltoall` ran in place when its input wrapped `out`

- **Found by** an independent check of collectives, run by a model.
- **How it showed.** `alltoall(x, out=x.values)` on sockets ended with `LinkFailed`, because rows changed after their checksums were made.
- **Cause.** `out is x` was tested before `x` was converted, and afterwards the very same array was taken as safe for every collective.
- **Fix.** Only `allreduce` and `broadcast` may work in place, which also removes the special case in `alltoall`.
- **Test.** `test_alltoall_may_write_into_the_array_that_its_input_wraps` in tests/collectives/test_counterparts.py.
