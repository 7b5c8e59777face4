# `torch.compile` compiled Oarlock's own code

**Found by.** An independent check of the clients and collectives, run by a model.

**How it showed.** A collective that needs a graph break raised an internal error of the compiler, and so did
`torch.compile(DistributedDataParallel(model))` in its second step. A compiled `oarlock.recv` ended the generation when a size
changed.

**Cause.** After a graph break the compiler takes every Python frame that starts. Gloo has none, and the backend is all Python.

**Fix.** The entry points are marked, so that neither they nor what they call is compiled. `torch.compiler.disable` would import
the compiler in every worker, and add a wrapper to each call.

**Test.** conformance/test_backend_compiled.py.
