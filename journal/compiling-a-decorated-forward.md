# A decorated `forward` could not be compiled

**Found by.** The project's own tests of `torch.compile`, written by a model. The manual listed it as a limit.

**How it showed.** Compiling a script's module whose `forward` was under `@torch.no_grad()` and read a global failed with "module '__main__' has no attribute 'K'".

**Cause.** The outermost frame is the decorator's. The compiler takes any other frame's globals for those of the module that they name, and a worker's `__main__` is not the script.

**Fix.** In a worker, globals that are a copy get the guards that the compiler uses for globals with no name (`_compat.guard_copied_globals`).

**Test.** `test_a_method_under_a_librarys_decorator_is_compiled_and_sees_its_globals_change`, in conformance/test_class_state.py.
