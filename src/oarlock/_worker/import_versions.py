"""Keeps the ranks of a generation from importing two versions of a file that a deploy replaces.

The first rank to import a file records it in the store. What was installed before the start is left to
upgrades.py, since a round trip for each of a library's thousands of modules would hold up every start.
A refusal is no `ImportError`, which libraries take to mean that an optional package is missing.
"""

from __future__ import annotations

import contextlib
import os
import site
import sys
import time
from collections.abc import Sequence
from functools import partial
from importlib.machinery import ModuleSpec, PathFinder, all_suffixes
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
from oarlock._worker.upgrades import Upgrades, place_of
from oarlock.errors import ChannelError, OarlockError, Refused, SessionEnded

_TICK_S, _FINE_TICK_S = 2, 0.01
"""The coarsest of file systems' clocks, and of those that give fractions of a second."""
_EDITABLE = "__editable__", "editables."
_REMEDY = "Call restart() to give all ranks the same, or send the module with py_modules"
_NO_STORE = SessionEnded, ChannelError
"""Exit handlers import too."""


class _Hook(partial[None]):
    """Stands for a loader's `exec_module`. A copy of the loader has its own again."""

    def __reduce__(self) -> Any:
        return getattr, (self.args[0], "exec_module")


class ImportVersions:
    """An import hook that finds what Python would."""

    def __init__(self, store: Store, rank: int, host: str) -> None:
        self._host, self._imported = host, set[str]()
        self._store, self._rank, self._pid, self._began_s = (
            store,
            rank,
            os.getpid(),
            time.time() - _FINE_TICK_S,
        )
        folders = *site.getsitepackages(), site.getusersitepackages()
        own = os.path.dirname(os.__file__), Path(__file__).parents[1]
        self._installed = tuple(f"{each}/" for each in (*folders, *own))
        self._upgrades, self._new_packages = Upgrades(folders, self._is_second), dict[str, bytes]()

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
        top, upgrades = name.partition(".")[0], self._upgrades
        is_runtimes = top == "oarlock" or top in sys.stdlib_module_names
        has_installed = not is_runtimes and upgrades.look()
        if not has_installed and path and all(each.startswith(self._installed) for each in path):
            return None
        if not ((spec := _find(name, path)) and (file := spec.origin)):
            if not is_runtimes:
                self._check_absence(name, sys.path if path is None else path, has_installed)
            return None
        _refuse_upgrade(upgrades.behind_file(file) if has_installed else "", name)
        is_old = file.startswith(self._installed) and not (has_installed and upgrades.is_new(file))
        if is_old or not os.path.isfile(file):
            return None
        if place_of(file) not in self._imported:
            vars(spec.loader)["exec_module"] = _Hook(self._execute, spec.loader, file)
        return spec

    def _check_absence(self, name: str, path: Sequence[str], has_installed: bool) -> None:
        """A rank takes no fallback for a module that its host had. Another host may have yet to make it."""
        for folder in path:
            with contextlib.suppress(*_NO_STORE, OSError, TypeError):  # `sys.path` may hold anything.
                place = os.path.join(os.path.abspath(folder), name.rpartition(".")[2])
                if place in self._imported or (place.startswith(self._installed) and not has_installed):
                    continue
                _refuse_upgrade(self._upgrades.behind_absence(place) if has_installed else "", name)
                keys = [key := _key_of(place), f"{key}@{self._host}"]
                if self._may_have_gone(place) and self._store.check(keys) and not _has_come(place):
                    raise Refused(
                        f"{place} has gone during this session, and another rank has imported it. {_REMEDY}"
                    )

    def _may_have_gone(self, place: str) -> bool:
        folders = [each for each in Path(place).parents if each.exists()]
        since_s = self._began_s - _TICK_S
        return folders[0].stat().st_ctime >= since_s or has_changed_since(since_s, folders)

    def _is_second(self, package: str, records: str) -> bool:
        """Of a package that is new in this generation, the first version that any rank imports counts."""
        with contextlib.suppress(*_NO_STORE, OSError):
            own = xxh3_64_hexdigest(Path(records, "RECORD").read_bytes()).encode()
            if not (first := self._new_packages.get(package)):
                first = self._store.compare_set(f"{UNCOUNTED}{package}@{self._host}", None, own)[1] or own
                self._new_packages[package] = first
            return own != first
        return False

    def _execute(self, loader: Any, file: str, module: ModuleType) -> None:
        """A version counts only while some rank's import of it has not failed."""
        vars(loader).pop("exec_module", None)
        key, is_counted = _key_of(place := place_of(file)), False
        try:
            with contextlib.suppress(*_NO_STORE):
                is_counted = bool(self._store.add(f"{key}/ranks", 1))
                self._compare(key, file)
                self._store.set(f"{key}@{self._host}", b"")
            loader.exec_module(module)
            self._imported.add(place)
        except Exception:
            with contextlib.suppress(OarlockError, OSError):
                if is_counted and not self._store.add(f"{key}/ranks", -1):
                    self._store.delete(key)
            raise

    def _compare(self, key: str, file: str) -> None:
        """Hosts may have had different files all along, such as their settings."""
        digest, is_new = digest_of(file), True
        with contextlib.suppress(OSError):
            is_new = has_changed_since(self._began_s, [Path(file), *Path(file).parents], _TICK_S)
        own = msgspec.json.encode((digest, is_new, self._rank, self._host))
        first_digest, was_new, rank, host = msgspec.json.decode(
            self._store.compare_set(key, None, own)[1] or own
        )
        if digest != first_digest and (host == self._host or is_new or was_new):
            raise Refused(
                f"{file} has changed during this session, and rank {rank} has imported another version. "
                f"{_REMEDY}. If each host is meant to have its own, load it with runpy.run_path()"
            )


def _find(name: str, path: Sequence[str] | None) -> ModuleSpec | None:
    """`pip install -e` adds a finder after `PathFinder`. Other finders may do anything when asked."""
    editable = (each for each in sys.meta_path if str(getattr(each, "__module__", "")).startswith(_EDITABLE))
    specs = filter(None, (each.find_spec(name, path) for each in editable))
    return PathFinder.find_spec(name, path) or next(specs, None)


def _has_come(place: str) -> bool:
    """Another rank may have made and imported it since this one's search."""
    return any(os.path.exists(place + each) for each in (*all_suffixes(), "/__init__.py"))


def _key_of(place: str) -> str:
    return f"{UNCOUNTED}{xxh3_64_hexdigest(os.fsencode(os.path.normpath(place)))}"


def _refuse_upgrade(package: str, module: str) -> None:
    if package:
        raise Refused(
            f"{package} has been installed anew or removed during this session, and ranks may have imported "
            f"the earlier {module}. Call restart() to give them all the same"
        )
