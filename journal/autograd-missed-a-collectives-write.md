# Autograd missed a collective's write to a saved tensor

**Found by.** An independent check of the PyTorch backend and `oarlock run`, run by a model.

**How it showed.** Two micro-batches gathered into one buffer before `backward`. gloo raises there. Oarlock gave a gradient of 20, for 11.

**Cause.** Results are written through NumPy, which does not raise a tensor's version.

**Fix.** An operation raises its results' versions as it starts, wherever gloo does: in gathers, `reduce_scatter`, `all_to_all` of lists, coalesced sums and
averages. Doing so in all operations would refuse programs that gloo runs, such as one that broadcasts a buffer between two forward passes.

**Test.** Every comparison in conformance/test_backend_against_gloo.py now compares versions too. That found the averages, which the first fix had missed.
