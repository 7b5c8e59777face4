"""Finds the files of `py_modules`, and reads them for each generation."""

from __future__ import annotations

import itertools
import os
import stat
import sys
from collections.abc import Collection, Iterator
from contextvars import ContextVar
from importlib.machinery import all_suffixes
from pathlib import Path
from types import ModuleType
from typing import TypeAlias

from oarlock._os import first_import
from oarlock._os.file_changes import has_changed_since
from oarlock._os.limits import exhaustion
from oarlock._os.process_stat import program_began_s
from oarlock._protocol.module_archive import File, pack_files
from oarlock.errors import Refused

MAX_BYTES, MAX_FILES = 64 << 20, 10_000
_READ_ATTEMPTS = 5
PyModule: TypeAlias = ModuleType | str | os.PathLike[str]
Sources: TypeAlias = tuple[tuple[str, bytes], ...]
"""A file or folder for each module's name. Links stay, since they may lead elsewhere by the next restart."""
kept_archive: ContextVar[bytes | None] = ContextVar("oarlock_kept_archive", default=None)
"""If a supervisor has set it, a start sends this and reads nothing."""


class _Found(Sources):
    """These mean the same in any directory, and even once the files have gone."""


def find_sources(py_modules: Collection[PyModule]) -> Sources:
    """Raises `TypeError`, `ValueError` or `FileNotFoundError`."""
    if isinstance(py_modules, _Found):
        return py_modules
    if isinstance(py_modules, str | bytes) or not isinstance(py_modules, Collection):
        raise TypeError(f"py_modules must be a list of modules or their paths, not {py_modules!r}")
    sources: dict[str, Path] = {}
    for name, path in sorted(_with_its_package(*_locate(each)) for each in py_modules):
        if (top := name.partition(".")[0]) in sys.stdlib_module_names or top in ("oarlock", "__main__"):
            raise ValueError(f"py_modules cannot send {path}, since workers have their own {top}: rename it")
        outer = next((each for each in sources if f"{name}.".startswith(f"{each}.")), name)
        if not path.resolve().is_relative_to(sources.setdefault(outer, path).resolve()):
            raise ValueError(f"py_modules has two sources of {name}: {sources[outer]} and {path}")
    return _Found((name, bytes(path)) for name, path in sources.items())


def _locate(given: PyModule) -> tuple[str, Path]:
    if isinstance(given, ModuleType):
        places = list(dict.fromkeys(vars(given).get("__path__", [vars(given).get("__file__")])))
        if given.__name__ == "__main__" or len(places) != 1 or not os.path.exists(places[0] or ""):
            raise ValueError(f"py_modules needs an importable module with one file or folder, not {given!r}")
        return given.__name__, Path(os.path.abspath(places[0]))
    if not isinstance(given, str | os.PathLike):
        raise TypeError(f"py_modules must hold modules or their paths, not {given!r}")
    if not os.path.exists(given):
        raise FileNotFoundError(f"py_modules takes modules or their paths, and there is no file {given!r}")
    path = Path(os.path.abspath(given))
    name = path.name if path.is_dir() else path.name.removesuffix(_suffix(path))
    if not name.isidentifier() or not (path.is_dir() or _suffix(path)):
        raise ValueError(f"py_modules needs a module's file or a package's folder, and {path} is neither")
    packages = itertools.takewhile(lambda folder: (folder / "__init__.py").exists(), path.parents)
    return ".".join([*reversed([each.name for each in packages]), name]), path


def _suffix(path: Path) -> str:
    return max(filter(path.name.endswith, ["", *all_suffixes()]), key=len)


def _with_its_package(name: str, path: Path) -> tuple[str, Path]:
    """A part alone would hide the rest of its package on hosts that have that, and lack it elsewhere."""
    parts = name.split(".")
    for depth, folder in reversed(list(enumerate(path.parents[: len(parts) - 1], 1))):
        if (folder / "__init__.py").exists():
            return ".".join(parts[:-depth]), folder
    return name, path


def read_sources(sources: Sources) -> bytes:
    """An archive of the files as they all were at one moment. Raises `Refused`."""
    if archive := kept_archive.get():
        return archive
    problem = "its files keep changing"
    for _ in range(_READ_ATTEMPTS):
        try:
            listing = _listing(sources)
            files = [
                File(
                    os.fsencode(name),
                    bool(mode & stat.S_IXUSR),
                    None if stat.S_ISDIR(mode) else path.read_bytes(),
                )
                for name, path, mode, _ in listing
            ]
            if _listing(sources) == listing:
                return pack_files(files)
        except OSError as error:
            if exhaustion(error):
                raise
            problem = str(error)
    raise Refused(f"py_modules cannot be read: {problem}")


def edited_sources(sources: Sources) -> Iterator[str]:
    """The modules whose files may have changed since this program imported them."""
    for module, source in sources:
        began_s = program_began_s() if module in first_import.EARLIER_MODULES else first_import.TIME_S
        try:
            root = Path(os.fsdecode(source))
            if has_changed_since(began_s, [*root.parents, *(path for _, path, _ in _walk(module, root))]):
                yield module
        except (OSError, Refused):
            yield module


def _listing(sources: Sources) -> list[tuple[str, Path, int, object]]:
    """Each file's and folder's name in the archive, path, mode and version."""
    listing: list[tuple[str, Path, int, object]] = []
    size_bytes = 0
    for module, source in sources:
        root = Path(os.fsdecode(source))
        for name, path, status in _walk(module.replace(".", "/") + _suffix(root) * root.is_file(), root):
            listing.append((name, path, status.st_mode, (status.st_ino, status.st_ctime_ns, status.st_size)))
            size_bytes += status.st_size * stat.S_ISREG(status.st_mode)
            if size_bytes > MAX_BYTES or len(listing) > MAX_FILES:
                raise Refused(
                    f"py_modules passes its limit of {MAX_BYTES >> 20} MiB or {MAX_FILES} files at {path}: "
                    "install large packages on the hosts, and send weights with put or load_checkpoint"
                )
    return listing


def _walk(name: str, path: Path) -> Iterator[tuple[str, Path, os.stat_result]]:
    """Hidden files stay behind, since they tend to be secrets, version control or an editor's."""
    yield name, path, (status := path.stat())
    if stat.S_ISDIR(status.st_mode):
        for each in sorted(os.listdir(path)):
            if not each.startswith(".") and each != "__pycache__":
                yield from _walk(f"{name}/{each}", path / each)
    elif not stat.S_ISREG(status.st_mode):
        raise Refused(f"py_modules can send only files and folders: move {path} out of its package")
