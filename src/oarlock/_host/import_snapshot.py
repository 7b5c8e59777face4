"""Tells whether a new interpreter would import the same code as this one did."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Iterable

_MODULE_SUFFIXES = (".py", ".pyc", ".so")


def _version_of(path: str) -> tuple[int, int, int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ctime_ns, status.st_mtime_ns, status.st_ino, status.st_size


def _module_files() -> Iterable[str]:
    for module in list(sys.modules.values()):
        with contextlib.suppress(AttributeError, KeyError):
            # Ordinary access would make a lazy module load.
            if isinstance(path := object.__getattribute__(module, "__dict__")["__file__"], str):
                yield os.path.abspath(path)


class ImportSnapshot:
    """The files of the modules that are loaded now, and what `search_path` offers under their names."""

    def __init__(self, search_path: list[str]) -> None:
        self._files = {path: _version_of(path) for path in (sys.executable, *_module_files())}
        self._packages = {name.partition(".")[0] for name in sys.modules} - {"__main__"}
        self._sources = self._find_sources(search_path)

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
                if name.endswith(".dist-info"):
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
        return self._find_sources(search_path) == self._sources and all(
            _version_of(path) == version for path, version in self._files.items()
        )
