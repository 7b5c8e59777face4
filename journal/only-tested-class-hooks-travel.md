# Only tested class hooks travel

**Problem.** A worker makes a script's class before its attributes, and without its keywords. A library's `__init_subclass__` or metaclass then records it wrongly.
[Three](a-subclass-took-its-parents-key.md) [rounds](a-library-skipped-a-classs-set-up.md) of fixes searched the hook's bytecode for its tables and corrected them. That took 445 lines in three files, plus helpers,
and two rows of wrong answers remained, since a list of subclasses looks just like a list of pending work.

**Decision.** The sender refuses a class if an importable module's hook took part in making it, unless that hook is the standard library's or is in a list of 14 that a conformance test covers.

| Option | Why not |
|---|---|
| Exempt all of torch, transformers and pydantic, as first planned | Reading their hooks showed registries. transformers' `CacheLayerMixin` lists a class under `_layer_type`, which a skeleton inherits from its parent. So the list names classes, and a hook that a later version adds is refused. |
| Refuse every module's metaclass | One that has only `__call__` or `__instancecheck__`, as `nn.Parameter`'s does, runs nothing as the class is made. |
| Go by whether the base has an importable name | A base that a module's function makes has none, yet its hook writes to the module. The hook's globals decide there. |

`typing_extensions`' `TypedDict` and `Protocol` are listed too, because pydantic asks for that `TypedDict` before Python 3.12.

## What the tests found

The guess was that these libraries already worked. On 0.6.0, 5 of the 11 new tests that apply there fail (torch 2.13, pydantic 2.14).

- **`Page[int]` was two classes on a worker:** the controller's copy, and the one in pydantic's cache. It now travels as the expression. That cannot work for a model that holds `Page[itself]`,
  because pydantic would read it before it has fields, so that is refused.
- **An autograd `Function` kept the controller's number,** and the test found it equal to another's on the worker. Each process now keeps the `_backward_cls` that its own metaclass made.
- **A model that a function defines took that function's variables along,** the session among them. `__pydantic_parent_namespace__` stays behind.
- **`once_differentiable` could not be sent,** since it uses a native module that is not in `sys.modules`.

Pydantic's metaclass no longer runs on the receiver. All that it makes is in the class's attributes.

An independent check, run by a model, sent classes of dataclasses, attrs, enums, typing, NumPy, torch, transformers, pydantic and scikit-learn to workers, back, and between them, from a script and an IPython kernel.
None came out wrong. This rule refused two that 0.6.0 ran. A scikit-learn estimator is common in notebooks, and its two hooks now have a conformance test and are listed. A subclass of a script's own class under `typing_extensions.deprecated` stays refused.

**Tests.** tests/codec/test_class_hooks.py, conformance/test_library_classes.py.
