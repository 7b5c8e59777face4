"""Keeps the ranks of a generation from importing two versions of a file that a deploy replaces.

The first rank to import a file records it in the store. Python's own folders are left to upgrades.py, since a
round trip for each of a library's thousands of modules would hold up every start.
"""

from __future__ import annotations

import contextlib
import os
import site
import sys
import time
from collections.abc import Sequence
from functools import partial
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from oarlock._codec.sent_modules import is_within, received
from oarlock._os.file_changes import has_changed_since
from oarlock._protocol.module_commands import digest_of, is_preloading
from oarlock._store.client import Store
from oarlock._store.protocol import UNCOUNTED
from oarlock._worker.upgrades import Upgrades, name_of
from oarlock.errors import OarlockError, Refused

_TICK_S = 2
"""The coarsest of file systems' clocks."""


class _Hook(partial[None]):
    """Stands for a loader's `exec_module`. A copy of the loader has its own again."""

    def __reduce__(self) -> Any:
        return getattr, (self.args[0], "exec_module")


class ImportVersions:
    """An import hook that finds what `PathFinder` would."""

    def __init__(self, store: Store, rank: int, host: str) -> None:
        self._host, self._imported = host, set[str]()
        self._new_packages: dict[str, bytes] = {}
        self._store, self._rank, self._pid, self._began_s = store, rank, os.getpid(), time.time() - _TICK_S
        folders = *site.getsitepackages(), site.getusersitepackages()
        own = os.path.dirname(os.__file__), Path(__file__).parents[1]
        self._installed, self._upgrades = tuple(f"{each}/" for each in (*folders, *own)), Upgrades(folders)

    def install(self) -> None:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: object = None
    ) -> ModuleSpec | None:
        """A reload has a `target`, and asks for whatever is there now. So does a second import of a file."""
        if target or os.getpid() != self._pid or sys.is_finalizing() or is_within(name, received):
            return None
        if is_preloading():
            return None
        self._refuse_if_upgraded(name, path)
        if path and all(each.startswith(self._installed) for each in path):
            return None
        spec = PathFinder.find_spec(name, path)
        if not (spec and spec.origin and os.path.isfile(spec.origin)) or spec.origin.startswith(
            self._installed
        ):
            return None
        if spec.origin not in self._imported:
            vars(spec.loader)["exec_module"] = _Hook(self._execute, spec.loader, spec.origin)
        return spec

    def _refuse_if_upgraded(self, name: str, path: Sequence[str] | None) -> None:
        """Not with `ImportError`, which libraries take to mean that an optional package is missing."""
        top = name.partition(".")[0]
        if top == "oarlock" or top in sys.stdlib_module_names:
            return
        files, removed = self._upgrades.files(), self._upgrades.removed
        if (files or removed) and (spec := PathFinder.find_spec(name, path)) and (file := spec.origin):
            records = files.get(file)
            if self._is_second(records) if records else removed and self._upgrades.may_be_unpacking(file):
                raise Refused(
                    f"{name_of(records or removed[0])} has been installed anew during this session, and "
                    f"ranks may have imported the earlier {name}. Call restart() to give them all the new one"
                )

    def _is_second(self, records: str) -> bool:
        """Of a package that is new in this generation, the first version that any rank imports counts."""
        if self._upgrades.had(package := name_of(records)):
            return True
        with contextlib.suppress(OarlockError, OSError):
            own = xxh3_64_hexdigest(Path(records, "RECORD").read_bytes()).encode()
            if not (first := self._new_packages.get(package)):
                first = self._store.compare_set(f"{UNCOUNTED}{package}@{self._host}", None, own)[1] or own
                self._new_packages[package] = first
            return own != first
        return False

    def _execute(self, loader: Any, file: str, module: ModuleType) -> None:
        """A version counts only while some rank's import of it has not failed."""
        vars(loader).pop("exec_module", None)
        place = file.removesuffix(".py").removesuffix("/__init__")
        key, is_counted = f"{UNCOUNTED}{xxh3_64_hexdigest(os.fsencode(place))}", False
        try:
            with contextlib.suppress(OarlockError, OSError):  # Exit handlers import too.
                is_counted = bool(self._store.add(f"{key}/ranks", 1))
                self._compare(key, file)
            loader.exec_module(module)
            self._imported.add(file)
        except Exception:
            with contextlib.suppress(OarlockError, OSError):
                if is_counted and not self._store.add(f"{key}/ranks", -1):
                    self._store.delete(key)
            raise

    def _compare(self, key: str, file: str) -> None:
        """Hosts may have had different files all along, or each have made its own, such as its settings."""
        digest, is_new = digest_of(file), has_changed_since(self._began_s, [Path(file), *Path(file).parents])
        own = msgspec.json.encode((digest, is_new, self._rank, self._host))
        first_digest, was_new, rank, host = msgspec.json.decode(
            self._store.compare_set(key, None, own)[1] or own
        )
        if digest != first_digest and (host == self._host or is_new != was_new):
            raise ImportError(
                f"{file} has changed during this session, and rank {rank} has imported another version. "
                "Call restart() to give all ranks the new one, or send the module with py_modules"
            )
