"""Lets plain pickle find a script's classes on a worker, as torch's object collectives and `torch.save` need.

They say that they are in `__main__`. That module looks them up when asked, so it keeps none alive.
"""

from __future__ import annotations

import sys
import weakref

_by_name = weakref.WeakValueDictionary[str, type]()


def expose(cls: type) -> None:
    """Its name now means this class, as it does in the script that has just sent it."""
    if cls.__module__ == "__main__" and (main := sys.modules.get("__main__")):
        _by_name[cls.__qualname__] = cls
        vars(main).setdefault("__getattr__", _find)


def _find(name: str) -> type:
    if (cls := _by_name.get(name)) is None:
        raise AttributeError(f"module '__main__' has no attribute {name!r}")
    return cls
