"""The commands with which a generation begins, if it has `py_modules` or `preload`. They run in workers."""

from __future__ import annotations

import importlib
import os
import sys
from importlib.util import find_spec
from pathlib import Path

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
    for module in modules:
        # A module that is loaded already stays, and any other comes before a folder with no `__init__.py`.
        for name in outermost_first(module):
            if (spec := find_spec(name)) and spec.origin and not spec.origin.startswith(f"{folder}/"):
                raise ImportError(
                    f"{spec.origin} would hide {module}: rename it, or leave it out of py_modules"
                )


def import_modules(names: tuple[str, ...]) -> None:
    for name in names:
        importlib.import_module(name)
