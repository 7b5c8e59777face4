# A tensor travels with its gradient and hooks

**Problem.** A parameter with a gradient of 1 was sent to a worker, whose backward pass added 1. The gradient there was 1, not 2 ([first entry](gradients-stay-behind.md)).
An independent check of the manual's caveats, run by a model, then showed that a hook from `register_post_accumulate_grad_hook` was dropped without even [torch's warning](gradient-hooks-were-dropped-in-silence.md).

**Rule.** What the tensor holds goes with it, and its graph stays. A call then answers as the same function would on the controller.

| Option | Verdict |
|---|---|
| Leave gradients behind, as `pickle` and `torch.save` do | A wrong answer. `copy.deepcopy` of a tensor keeps `.grad`. |
| Refuse a tensor that has a gradient or a hook | It stops every fetch and save of a model after `optimizer.step()`. Not built. |
| Carry `.grad` as an argument of the tensor's constructor, as a trial did | It passed its test. But pickle cannot close a cycle through arguments, and a hook usually refers to its own tensor. |
| Carry `.grad`, `grad_dtype` and both tables of hooks as the tensor's state | Chosen. A hook's handle travels too, and still removes it. |

A hook that cannot be pickled fails the call, as a module's hook does. `register_multi_grad_hook` makes such a one, since it holds the graph's nodes.

**A computed tensor's hooks stay,** with torch's warning, because torch keeps them on the graph's node. A pipeline's sender runs them when the gradient comes back, so a receiver that ran them too would apply them twice.
A refusal would stop the fetch of any output of `fully_shard`, which hooks its outputs. Both points are from reading, and were not tried.

**What failed.** Torch's setter refuses gradients that torch itself has made: a sparse weight's dense gradient, or any that was there before `weight.data` got another shape.
The first version coaxed the second kind in, by swapping its data. The test of the first kind then failed as the value was loaded, which for a save would have been a confirmed value that never opens.
Now the sender tries the assignment on a detached tensor, and raises there.

A message of a plain tensor has a quick path that carries only its elements. It checked `requires_grad`, but an optimizer's master weights have a gradient without that. It now looks at all three.

**Cutting.** `axis` refuses a tensor that has such state, since a slice is stored as its elements. Cutting the gradient alike was not built: `state_dict()` has none, and a program can save `.grad` as another array.

**Cost.** A model that has gradients is twice the bytes. The look takes 1.0 µs of the 10.9 in which a small tensor is reduced, and 0.15 µs on a message's quick path.

**Tests.** conformance/test_tensor_state.py.
