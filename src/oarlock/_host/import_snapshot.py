"""Tells whether a new interpreter would import the same code as this one did."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from importlib.machinery import PathFinder

from oarlock._host.template_boot import PACKAGE_FOLDERS

_MODULE_SUFFIXES = (".py", ".pyc", ".so")
_STANDARD_LIBRARY = os.path.dirname(os.__file__) + "/"
Searches = Mapping[str, Sequence[str] | None]
"""The modules that were looked for, each with its package's path."""


def is_installed(file: str | None) -> bool:
    """Whether it belongs to Python or to an installed package. An editable installation's files do not."""
    folders = (file := file or "").split("/")
    return file.startswith(_STANDARD_LIBRARY) or not {*PACKAGE_FOLDERS, "lib-dynload"}.isdisjoint(folders)


def _version_of(path: str) -> tuple[int, int, int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ctime_ns, status.st_mtime_ns, status.st_ino, status.st_size


def _names_in(folder: str) -> set[str]:
    with contextlib.suppress(OSError):
        return set(os.listdir(folder)) - {"__pycache__"}
    return set()


def _module_files() -> Iterable[str]:
    for module in list(sys.modules.values()):
        with contextlib.suppress(AttributeError, KeyError):
            # Ordinary access would make a lazy module load.
            if isinstance(path := object.__getattribute__(module, "__dict__")["__file__"], str):
                yield os.path.abspath(path)


def _native_libraries() -> set[str]:
    with open("/proc/self/maps", "rb") as maps:
        paths = {os.fsdecode(line.rstrip(b"\n").split(maxsplit=5)[-1]) for line in maps}
    return {path.removesuffix(" (deleted)") for path in paths if is_installed(path)}


class ImportSnapshot:
    """The files that are loaded now, and what `search_path` offers for each module that was looked for."""

    def __init__(self, search_path: list[str], searches: Searches) -> None:
        files = sys.executable, *_module_files(), *_native_libraries()
        self._files = {path: _version_of(path) for path in files}
        # transformers lists its folders to learn which models it has.
        folders = (os.path.dirname(each) for each in files if each.endswith("/__init__.py"))
        self._folders = {each: (_version_of(each), _names_in(each)) for each in folders if is_installed(each)}
        self._packages = {name.partition(".")[0] for name in sys.modules} - {"__main__"}
        self._unloaded = {
            name: path
            for name, path in searches.items()
            if not sys.modules.get(name) and (path is None or name.rpartition(".")[0] in sys.modules)
        }
        """Their import failed, or a library only asked whether they exist."""
        self._sources = self._find_sources(search_path), self._find_unloaded(search_path)

    def _find_unloaded(self, search_path: list[str]) -> dict[str, object]:
        PathFinder.invalidate_caches()
        specs = (PathFinder.find_spec(name, path or search_path) for name, path in self._unloaded.items())
        return {spec.name: spec.origin and (spec.origin, _version_of(spec.origin)) for spec in specs if spec}

    def _find_sources(self, search_path: list[str]) -> dict[str, object]:
        """The first folder that has each loaded package, and each distribution and `.pth` file.

        Distributions count because a module may have looked for an optional one as it loaded.
        """
        sources: dict[str, object] = {}
        for folder in search_path:
            try:
                names = os.listdir(folder)
            except OSError:
                sources[folder] = _version_of(folder)  # Perhaps a zip file.
                continue
            for name in names:
                package = name.partition(".")[0]
                if name.endswith(".dist-info") or (name.endswith(".egg-info") and is_installed(folder)):
                    sources.setdefault(name, folder)
                elif name.endswith(".pth") and folder.endswith("-packages"):
                    sources[f"{folder}/{name}"] = _version_of(f"{folder}/{name}")
                elif package in self._packages and (
                    name.endswith(_MODULE_SUFFIXES) or os.path.exists(f"{folder}/{name}/__init__.py")
                ):
                    sources.setdefault(package, folder)
        return sources

    def changed_since(self, time_s: float) -> bool:
        """Whether any of the files was written after that time, so that an older version may be loaded."""
        return any(version and version[0] > time_s * 1e9 for version in self._files.values())

    def holds_for(self, search_path: list[str]) -> bool:
        return (
            (self._find_sources(search_path), self._find_unloaded(search_path)) == self._sources
            and all(_version_of(path) == version for path, version in self._files.items())
            and all(
                _version_of(folder) == version or _names_in(folder) == names
                for folder, (version, names) in self._folders.items()
            )
        )
