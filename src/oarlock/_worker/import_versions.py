"""Keeps the ranks of a generation from importing two versions of a file that a deploy replaces.

The first rank to import a file records it in the store. Python's own folders are left out, since a round
trip for each of a library's thousands of modules would hold up every start.
"""

from __future__ import annotations

import contextlib
import os
import site
import sys
import time
from collections.abc import Sequence
from importlib.machinery import PathFinder
from pathlib import Path

import msgspec
from xxhash import xxh3_64_hexdigest

from oarlock._codec.sent_modules import is_within, received
from oarlock._os.file_changes import has_changed_since
from oarlock._protocol.module_commands import digest_of, is_preloading
from oarlock._store.client import Store
from oarlock.errors import OarlockError

_TICK_S = 2
"""The coarsest of file systems' clocks."""


class ImportVersions:
    """An import hook that finds nothing."""

    def __init__(self, store: Store, rank: int) -> None:
        self._store, self._rank, self._pid, self._began_s = store, rank, os.getpid(), time.time() - _TICK_S
        folders = os.path.dirname(os.__file__), *site.getsitepackages(), site.getusersitepackages()
        self._installed = tuple(f"{each}/" for each in (*folders, Path(__file__).parents[1]))

    def install(self) -> None:
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        """A reload has a `target`, and asks for whatever is there now."""
        if target or os.getpid() != self._pid or sys.is_finalizing() or is_within(name, received):
            return
        if is_preloading() or (path and all(each.startswith(self._installed) for each in path)):
            return
        spec = PathFinder.find_spec(name, path)
        if spec and spec.origin and not spec.origin.startswith(self._installed):
            with contextlib.suppress(OarlockError, OSError):  # Exit handlers import too.
                self._compare(spec.origin)

    def _compare(self, file: str) -> None:
        """Hosts may have had different files all along, such as their own settings."""
        digest, is_new = digest_of(file), has_changed_since(self._began_s, [Path(file), *Path(file).parents])
        key = f"oarlock/imports/{xxh3_64_hexdigest(os.fsencode(file))}"
        _, first = self._store.compare_set(
            key, None, own := msgspec.json.encode((digest, is_new, self._rank))
        )
        first_digest, was_new, rank = msgspec.json.decode(first or own)
        if digest != first_digest and (is_new or was_new):
            raise ImportError(
                f"{file} has changed during this session, and rank {rank} has imported another version. "
                "Call restart() to give all ranks the new one, or send the module with py_modules"
            )
