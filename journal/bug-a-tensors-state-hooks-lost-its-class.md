# A parameter with state hooks lost its class

**Found by** an independent review of the change to the reducers, run by a model.

**How it showed.** A subclass of `Parameter` with `__setstate__` arrived as a plain `Parameter`, so a worker computed 100 for 50. A subclass of `Tensor` had its `__setstate__` called with None.

**Cause.** The fix for dropped state left every class with a hook to PyTorch's pickling, which forgets a parameter's class. A class with `__getstate__` had always gone that way.

**Fix.** Only `__reduce_ex__` and `copyreg` replace our reducer. The other two hooks are called by pickle's rules, on a tensor that we rebuild.

**Test.** `test_a_subclass_with_state_hooks_keeps_its_class_and_has_them_called`, in conformance/test_tensor_state.py.
