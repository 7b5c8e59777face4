# A tensor's strides

**Found by** an independent check of shards, run by a model.

**How it showed.** An expanded tensor, and one with gaps, arrived dense.

**Cause.** Only the elements are sent, and the receiver kept only the order of the axes.

**Fix.** An axis with a stride of 0 is sent once, and arrives with that stride.

**An attempt that failed.** Gaps can be kept by copying the elements into `torch.empty_strided`. On a worker, one of 16 column shards of an 8192 by 8192 bfloat16 matrix then took 32 MiB of memory and 127 MiB of storage, for 8 MiB of
values. Scattering columns is how models are split, so that would cost every such program its memory, and `torch.save` would write the gaps. PyTorch's own `clone` closes them too. This stays open.

**A second attempt** kept the gaps only where they are cheap: up to 64 KiB, or as much again as the values. The expected failure passed. But a program that scatters a matrix's columns and calls `view(-1)` on its shard, which
works today, then raised with two shards and worked with four. Refusing a tensor with gaps would stop that program with any number. Neither was kept.

**Tests.** `test_an_expanded_column_arrives_expanded` in conformance/test_tensor_state.py, and the expanded tensors of conformance/test_tensor_values.py.
