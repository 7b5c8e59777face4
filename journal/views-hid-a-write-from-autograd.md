# Overlapping tensors hid a write from autograd

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** A step got `tokens[:, :-1]` and `tokens[:, 1:]`, and masked the labels in place after its forward pass. The gradient was wrong, with no error. One process raises there, and 0.7.0 was right, since it sent copies.

**Cause.** [Keeping the overlap](views-arrived-apart.md) made each tensor with `set_`, as `torch.load` does. So each had its own version counter.

**Fix.** All tensors of a group are detached from one, which shares its counter. Torch does not say whether the sender's shared one, so they always do: that can only refuse a backward pass.

**Cost.** Two more calls of torch for each overlapping tensor. An independent check of this fix, run by a model, found that it does refuse a sound program: two models whose parameters lie in one flat vector, sent with that vector, and updated in turn. That is kept, with an upgrade step, since the other guess gives wrong gradients.

**Test.** `test_autograd_sees_a_write_through_another_view`.
