"""The commands with which a generation begins, if it has `py_modules` or `preload`. They run in workers."""

from __future__ import annotations

import importlib
import os
import sys
from collections.abc import Sequence
from importlib.machinery import PathFinder
from importlib.util import find_spec
from pathlib import Path

from xxhash import xxh3_64_intdigest

from oarlock._codec import sent_modules
from oarlock._codec.module_files import outermost_first
from oarlock._protocol.module_archive import folder_for, hold, unpack_files


def receive_files(archive: bytes, generation: str) -> None:
    """For the first worker of each node."""
    unpack_files(archive, _folder(generation))


def _folder(generation: str) -> Path:
    return folder_for(generation, int(os.environ["RANK"]) - int(os.environ["LOCAL_RANK"]), {})


def use_files(modules: list[str], generation: str) -> None:
    """Puts them ahead of the host's own, here and in child processes."""
    hold(folder := _folder(generation))
    sys.path.insert(0, str(folder))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, (str(folder), os.getenv("PYTHONPATH"))))
    sent_modules.sent.update(modules)
    sent_modules.received.update(modules)
    sent_modules.folders.add(str(folder))
    for module in modules:
        # A module that is loaded already stays, and any other comes before a folder with no `__init__.py`.
        for name in outermost_first(module):
            if (spec := find_spec(name)) and spec.origin and not spec.origin.startswith(f"{folder}/"):
                raise ImportError(
                    f"{spec.origin} would hide {module}: rename it, or leave it out of py_modules"
                )


class _NotedFiles:
    """An import hook that finds nothing, and notes what each module's file holds just before it is read."""

    def __init__(self) -> None:
        self.digests: dict[str, int | None] = {}

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        if (spec := PathFinder.find_spec(name, path)) and spec.origin:
            note_preloaded(spec.origin)


def digest_of(path: str) -> int | None:
    """By content, since every rank's import may generate the same module again."""
    try:
        return xxh3_64_intdigest(Path(path).read_bytes())
    except OSError:
        return None


_noted = _NotedFiles()


def is_preloading() -> bool:
    """`check_imports` compares those files, and has the start tried again."""
    return _noted in sys.meta_path


def note_preloaded(file: str) -> None:
    if file not in _noted.digests:
        _noted.digests[file] = digest_of(file)


def import_modules(names: tuple[str, ...]) -> None:
    sys.meta_path.insert(0, _noted)
    for name in names:
        importlib.import_module(name)
    # A new list, since a thread may be going through the old one.
    sys.meta_path = [each for each in sys.meta_path if each is not _noted]


def check_imports() -> None:
    """Once all ranks have imported. A file that has gone may have been a temporary one."""
    while _noted.digests:
        path, digest = _noted.digests.popitem()
        if digest_of(path) not in (digest, None):
            raise ImportError(
                f"{path} changed during the imports: start again once it has settled. "
                "If a preload generates it, give it the same text every time, or each rank its own file"
            )
