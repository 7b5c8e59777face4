"""Finalizes what Python's own teardown would reach too late in a forked process, or never."""

from __future__ import annotations

import builtins
import contextlib
import copyreg
import ctypes
import gc
import io
import sys
import threading
import traceback
import types
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from oarlock._compat.threads import all_frames

_CALLABLES = types.FunctionType, types.BuiltinFunctionType, types.MethodType, type
_COMPRESSED_FILES = {
    "gzip": "GzipFile",
    "bz2": "BZ2File",
    "lzma": "LZMAFile",
    "compression.zstd": "ZstdFile",
    "zipfile": "ZipFile",
}
"""Each lacks its end until it is closed."""
_inherited: dict[str, dict[str, Any]] = {}
"""By module, the functions and classes that the template had."""


def _modules() -> list[tuple[str, types.ModuleType]]:
    return [each for each in sys.modules.copy().items() if type(each[1]) is types.ModuleType]


def note_inherited() -> None:
    """In a template, once it has imported everything."""
    for name, module in _modules():
        _inherited[name] = {key: each for key, each in vars(module).items() if type(each) in _CALLABLES}


class _Place(NamedTuple):
    """Where a command has left a value in an inherited module, and what was there before."""

    module: weakref.ref[types.ModuleType]
    name: str
    is_function: bool
    inherited: Any


def _places_of(objects: list[Any]) -> list[_Place]:
    new = {id(each) for each in objects if type(each) is not types.ModuleType}
    return [
        _Place(
            weakref.ref(module), name, type(value) is types.FunctionType, _inherited.get(path, {}).get(name)
        )
        for path, module in _modules()
        if module not in (sys, builtins) and id(vars(module)) not in new
        for name, value in list(vars(module).items())
        if id(value) in new and not _is_the_runtimes(value)
    ]


def _is_the_runtimes(value: Any) -> bool:
    """Finalizers may yet call it, if it has replaced one of Python's functions."""
    code = value if type(value) is types.FunctionType else type(value)
    return str(getattr(code, "__module__", "")).startswith("oarlock.")


def _is_written(file: Any) -> bool:
    with contextlib.suppress(Exception):
        return bool(file.writable() if isinstance(file, io.IOBase) else file.mode != "r")
    return False


def _compressed_files(objects: list[Any]) -> list[tuple[weakref.ref[Any], int]]:
    """Those, after the text files above them. With each comes the id of the compressed one."""
    found = (getattr(sys.modules.get(module), name, None) for module, name in _COMPRESSED_FILES.items())
    kinds = tuple(each for each in found if isinstance(each, type))
    files = {id(each): each for each in objects if issubclass(type(each), kinds) and _is_written(each)}
    texts = [(each, id(each.buffer)) for each in objects if type(each) is io.TextIOWrapper]
    layers = [*(each for each in texts if each[1] in files), *zip(files.values(), files, strict=True)]
    return [(weakref.ref(file), beneath) for file, beneath in layers]


class AfterCollection:
    """Frees what commands left in inherited modules and `__main__`, if the teardown's collection has not.

    Inherited frames keep modules such as `typing` alive, and so a script's classes in their caches.
    Python next empties the modules that are left, newest first, which is when this is finalized.
    Last, it closes the compressed files that are still open, which cannot be done without their modules.
    """

    holder = types.ModuleType("_oarlock_teardown")

    def __init__(self, may_close_files: bool) -> None:
        """While the inherited objects are still frozen."""
        objects = gc.get_objects()
        self._places, self._files = _places_of(objects), _compressed_files(objects) if may_close_files else []
        _inherited.clear()  # Or it would keep every module from the collector.
        self._id = id(getattr(sys.modules.get("__main__"), "__dict__", None))
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self.holder))
        vars(self.holder)["finalizer"], sys.modules[self.holder.__name__] = self, self.holder

    def spare_files_in_use(self) -> None:
        """Just before the teardown stops other threads.

        A file that one has not finished must not look whole, and to close one that it has locked would abort.
        """
        gc.disable()  # On Python 3.11, a collection during the next call can deadlock.
        tops, used = all_frames(), set[int]()
        gc.enable()
        del tops[threading.get_ident()]
        for top in tops.values() if self._files else ():
            for frame, _ in traceback.walk_stack(top):
                used.update(map(id, list(frame.f_locals.values())))
                if frame.f_globals.get("__name__") == "zipfile":
                    used.add(id(getattr(frame.f_locals.get("self"), "_zipfile", None)))
        spared = {beneath for reference, beneath in self._files if id(reference()) in used}
        self._files = [each for each in self._files if each[1] not in spared]

    def __del__(self, objects: Callable[[], list[Any]] = gc.get_objects) -> None:
        for each in [each for each in objects() if id(each) == self._id and type(each) is dict]:
            for name in reversed(list(each)) if each.get("__name__") == "__main__" else ():
                if not str(name).startswith("__"):
                    each[name] = None
        copyreg.dispatch_table.clear()
        # Functions go last, since a finalizer may call one that a command has patched in.
        for are_functions in sorted({False, *(place.is_function for place in self._places)}):
            for place in self._places:
                if place.is_function == are_functions and (module := place.module()) is not None:
                    module.__dict__[place.name] = place.inherited
            gc.collect()
        for reference, _ in self._files:
            if (file := reference()) is not None:
                with contextlib.suppress(Exception):
                    file.close()
