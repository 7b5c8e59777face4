# Gradient hooks were dropped in silence

**Found by** an independent check of the clients, run by a model.

**How it showed.** A tensor arrived without the hook that `register_hook` had given it, and nothing said so.

**Cause.** PyTorch copies no hooks in `torch.save`, `pickle` or `deepcopy`, and warns of that when it pickles. Our own reducer left out the warning.

**Fix.** It gives PyTorch's warning. Sending the hooks would make a fetch of a parameter bring, or fail on, whatever its hooks refer to.

**Test.** `test_a_gradient_hook_that_is_left_behind_gets_pytorchs_warning`, in conformance/test_tensor_state.py.
