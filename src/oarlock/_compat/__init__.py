"""Everything that rests on undocumented behaviour of CPython, cloudpickle or PyTorch.

The one exception is the method names that PyTorch calls on our subclasses in `_torch`. tests/test_compat.py
and, for PyTorch, conformance/ check each assumption, so run them first on a new version. Libraries are
imported late, because the agent imports this package and must not load what user code uses.
"""
