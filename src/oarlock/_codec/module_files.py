"""Keeps a worker from taking another file for a module that travels by name.

Where a session's `sys.path` would find another file than the one that this process has, the module's name
carries its file, as `module@outermost package@hexadecimal path`. A worker imports that file, or raises.
"""

from __future__ import annotations

import functools
import importlib
import os
import sys
from collections.abc import Iterable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import spec_from_file_location
from types import ModuleType

from oarlock._codec.sent_modules import is_within, received


def outermost_first(module: str) -> Iterator[str]:
    parts = module.split(".")
    return (".".join(parts[: count + 1]) for count in range(len(parts)))


def _root_of(module: str) -> tuple[str, str] | None:
    """The outermost loaded package around a module that has a file, and that file. It finds the rest."""
    for name in outermost_first(module):
        try:  # Ordinary access would make a lazy module load.
            spec = object.__getattribute__(sys.modules[name], "__dict__")["__spec__"]
        except (AttributeError, KeyError):
            return None
        if not isinstance(spec, ModuleSpec) or spec.name != name or name in sys.stdlib_module_names:
            return None
        if spec.has_location and spec.origin:
            return name, spec.origin
    return None


@functools.lru_cache(maxsize=4096)
def finds(path: tuple[str, ...], root: str, file: str | bytes) -> bool | None:
    """Whether the path leads to that file for the module. None if it leads to none."""
    folders: Sequence[str] = path
    for name in outermost_first(root):
        if not (spec := PathFinder.find_spec(name, list(folders))):
            return None
        if spec.has_location and spec.origin:
            return os.path.realpath(spec.origin) == os.path.realpath(os.fsdecode(file))
        folders = list(spec.submodule_search_locations or ())
    return None


def _finds_another(path: tuple[str, ...], root: str, file: str) -> bool:
    return finds(path, root, file) is False


_paths_used: set[tuple[str, ...]] = set()
"""By any generation of this process."""


class Searched:
    """Every `sys.path` that one generation's workers have had."""

    def __init__(self) -> None:
        self._paths: tuple[tuple[str, ...], ...] = ()
        self._disputed: set[str] = set()
        """The modules for which its workers may have been told a file, so that no path decides any more."""

    def add(self, path: tuple[str, ...]) -> None:
        self._paths = (*(each for each in self._paths if each != path), path)
        _paths_used.add(path)
        finds.cache_clear()

    def disputes(self, root: str, file: str) -> bool:
        if root not in self._disputed and any(_finds_another(path, root, file) for path in self._paths):
            self._disputed.add(root)
        return root in self._disputed

    def shadowed_files(self, modules: Iterable[str]) -> dict[str, bytes]:
        """The files of those `modules` that the latest path hides, which a worker's own imports must find."""
        roots = dict.fromkeys(filter(None, map(_root_of, modules)))
        hidden = {name: file for name, file in roots if _finds_another(self._paths[-1], name, file)}
        self._disputed.update(hidden)
        return {name: os.fsencode(os.path.abspath(file)) for name, file in hidden.items()}

    def first_files(self) -> dict[str, bytes]:
        """`shadowed_files` for a start, but for code that workers have run and that a new path replaces."""
        hidden, paths = self.shadowed_files(list(sys.modules)).items(), _paths_used.copy()
        return {name: file for name, file in hidden if not any(finds(each, name, file) for each in paths)}


def imported_by_file() -> list[str]:
    """The loaded top-level modules that come from a folder in which the import system has never looked."""
    found = []
    for name, file in filter(None, (_root_of(name) for name in list(sys.modules) if "." not in name)):
        folder = os.path.dirname(file.removesuffix("/__init__.py"))
        found += [] if folder in sys.path_importer_cache else [name]
    return found


generations: set[Searched] = set()
"""Those that this process controls."""


def exact_name(module: str) -> str:
    """The name of a loaded module, with its file if a worker could otherwise import another."""
    if not generations or not (root := _root_of(module)):
        return module
    if not any(each.disputes(*root) for each in generations.copy()):
        return module
    for each in generations.copy():
        each._disputed.add(root[0])
    return f"{module}@{root[0]}@{os.fsencode(os.path.abspath(root[1])).hex()}"


class _ChosenFiles:
    """An import hook for the modules whose names carried a file."""

    def __init__(self) -> None:
        self.by_name: dict[str, str] = {}

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        file = None if is_within(name, received) else self.by_name.get(name)
        return spec_from_file_location(name, file) if file and os.path.isfile(file) else None


chosen = _ChosenFiles()


def choose_files(files: Sequence[tuple[str, bytes]]) -> None:
    """Has later imports of those modules take those files, where this host has them."""
    chosen.by_name.update((name, os.fsdecode(file)) for name, file in files)
    if files and chosen not in sys.meta_path:
        sys.meta_path.insert(0, chosen)


def import_exactly(name: str) -> ModuleType:
    """Imports what an `exact_name` with a file means. Raises `ImportError` if the name is taken here."""
    module, root, encoded = name.split("@")
    if is_within(module, received):
        return importlib.import_module(module)
    file = os.fsdecode(bytes.fromhex(encoded))
    choose_files([(root, os.fsencode(file))])
    found = getattr(importlib.import_module(root).__spec__, "origin", None)
    if not found or os.path.realpath(found) != os.path.realpath(file):
        raise ImportError(
            f"the controller's module {root!r} is {file}, but this worker's is {found}. Put its folder first "
            "on sys.path and start a new session, or send it with py_modules",
            name=root,
        )
    return importlib.import_module(module)
