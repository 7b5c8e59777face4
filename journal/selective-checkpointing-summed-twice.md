# Selective checkpointing summed twice

**Found by.** An independent check of the PyTorch backend, run by a model.

**How it showed.** A policy kept products and their sums. gloo gave a gradient of 12, and Oarlock 24, with no error. The known issue that `CommDebugMode` saw no eager collective had the same cause.

**Cause.** A process group that is written in Python bypasses the dispatcher. The mode replayed the kept product, which had been summed in place, and could not leave the sum out.

**Fix.** While any mode is active, the call is made on a bare native group, and a mode of ours swaps the real group into the operator's arguments. A kernel at `BackendSelect`, after all modes, calls our method.
Gloo's groups pass through it to torch's own. It is registered only at the first such call.

**What failed.** Calling the operators directly, from a table of their arguments: Python cannot box a `ReduceOp`. Refusing under any mode was not tried, since it would stop correct uses such as counting FLOPs.

**Cost.** One more test in each call. After a first use under a mode, that operator passes through Python for gloo's groups too.

**Tests.** conformance/test_backend_modes.py compares the operators and results of 15 operations with gloo's, and checks the gradient.
