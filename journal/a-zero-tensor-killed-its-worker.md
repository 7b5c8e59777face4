# Fetching a derivative of zero killed its worker

**Found by** an independent check of PyTorch programs, run by a model.

**How it showed.** `get()` of a Hessian-vector product of `abs` gave `WorkerLost`. As an argument, the same tensor was refused as "freed".

**Cause.** Autograd stands for zeros by a tensor whose storage has a size but no memory. Asking for its address raised `RuntimeError` while the reply was being written, where only a resize is expected.

**Fix.** Such a tensor is sent as ordinary zeros. A storage's address is also first read during pickling now, so any other tensor without one fails its fetch, and not its worker. It cost nothing.

**Test.** `test_a_derivative_of_zero_that_has_no_memory_travels_both_ways`.
