# Two copies of a function could not both be compiled

**Found by.** The project's records suspected it. An independent check of the PyTorch backend, run by a model, reproduced it.

**How it showed.** Two commands each wrapped a script's function in `torch.compile` before either result was called. The second raised `NameError`.

**Cause.** The compiler keeps its results on the code object, which the two shared. It was copied only once the compiler had seen it.

**Fix.** In a worker that has imported PyTorch, the code is also copied while a function from an earlier command still holds it.

**Test.** `test_functions_from_several_commands_are_compiled_each_with_its_own_globals`, in conformance/test_class_state.py.
