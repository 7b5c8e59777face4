# A tensor-parallel layer's output was sent before its sum, and never freed

**Found by.** An independent check of the clients, run by a model.

**How it showed.** `oarlock.send(model(x))` delivered one rank's partial sum in 20 of 20 steps, and so did object collectives. With a gloo group a
plain fetch did too. And `session.call(model, x).get()` kept every result on every worker.

**Cause.** A functional collective returns an `AsyncCollectiveTensor`, which waits when it is computed with, but not when it is pickled. Torch
keeps the operation, and so its tensors, in a registry until that wait.

**Fix.** Serializing such a tensor, or using it as an array, waits, and it arrives as a plain tensor. On workers plain `pickle` waits too, for torch's own
object collectives. An asynchronous collective that finds all earlier ones finished takes them out of the registry. At first it took out any that had
finished. That waits for all work on the same memory, so a start could block, and deadlock.

A later check found that a second fetch of a failed sum on gloo returned the rank's input, since torch forgets an operation as it raises its error.
The tensor's memory now remembers the failure. The first fix also dropped the wrapper's attributes, and with them its being a parameter.

**Not kept.** None of these was built. Having a finished operation drop its tensors would still leak the operation. Waiting for a command's result
would miss tensors inside other values. Waiting in the wrapper's finalizer would block whichever thread collects it.

**What remains.** Gloo's own operations stay in the registry if their results are never used, as they do under torchrun. Python cannot see whether
one has finished, so a wait could block for ever, and one on another thread could [take a later sum's](another-stream-took-a-sums-wait.md). It has an expected failure.

**Test.** conformance/test_lazy_results.py.
