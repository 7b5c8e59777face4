from collections.abc import Callable
from typing import TypeVar

_T = TypeVar("_T")

def call_when_freed(function: Callable[[_T], object], argument: _T, /) -> object:
    """An object that makes this call when its last reference goes. Neither may refer to its owner.

    A `__del__` or a weak reference would also fire for a cycle that a finalizer then brings back. If the
    function is native, no signal handler can run first and raise.
    """
