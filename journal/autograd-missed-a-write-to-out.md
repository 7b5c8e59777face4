# Autograd missed a write to `out`

**Found by.** It was listed, without a test, after [the same fault in the backend](autograd-missed-a-collectives-write.md) had been fixed.

**How it showed.** `oarlock.allreduce(x, out=tensor)` overwrote a tensor that a forward pass had saved, and `backward` used the new values without an error.
So did `reduce`, `reduce_scatter`, `broadcast`, `scatter`, `gather`, `allgather`, `alltoall` and `recv`.

**Cause.** Results are written through NumPy, which does not raise a tensor's version.

**Fix.** One function gives these calls the memory that they fill, and raises a tensor's version first. Torch is looked up only for a tensor. A rank that writes nothing is left out:
the root of a broadcast in place, and all but the root of a `reduce` or `gather`. The backend still follows gloo, since scripts count on that.

**Cost.** A tensor's views share its version. So filling one row of a buffer after another row was saved now raises, as it does with torch's `copy_`. `out=row.data` avoids that.
An array from `tensor.numpy()` has no version, here as in torch.

**Tests.** `test_autograd_notices_*` in conformance/test_torch_collectives.py.
