# Two silent caveats of the torch backend

**Found by.** A model that read the manual for caveats about silent errors.

**A failed step keeps its gradients.** Torch adds each layer's and each microbatch's gradients in place. A trial in one plain process with gloo kept them too.
Clearing them would silently lose those of the earlier steps that a program is accumulating. Putting those back needs a copy of all gradients before every step, and a plain backward pass has no start that the backend sees.
The step does raise. `test_a_bad_step_leaves_no_gradients` is an expected failure.

**A recorded graph lacks its barrier.** With gloo, `make_fx` and `torch.export` keep it, and `torch.jit.trace` raises. Here it [runs only as the graph is recorded](a-recorded-graph-lacked-its-collectives.md).
A trial sent it through the dispatcher, as other operations go under a mode. Every traced barrier then raised: torch first makes a dummy tensor, and the redirection took that for the collective.
Refusing it, as the other eager operations are, would stop a script whose barrier matters only while it is traced. 0.9.0 [records or refuses it](a-traced-barrier.md).
