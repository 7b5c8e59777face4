"""Keeps a worker from importing an installed package that has changed, since others may have the old one."""

from __future__ import annotations

import base64
import contextlib
import csv
import functools
import hashlib
import os
from collections.abc import Callable, Iterable
from importlib.machinery import all_suffixes
from pathlib import Path

from oarlock._os.file_changes import has_changed_since


class Upgrades:
    """Watches the records that installers keep in `folders`."""

    def __init__(self, folders: Iterable[str], began_s: float, is_second: Callable[[str, str], bool]) -> None:
        """`is_second` judges a package that was not there at the start, given its name and its records."""
        self._folders, self._is_second = tuple(folders), is_second
        self._seen = self._first_times = self._times()
        self._first_entries = self._entries()
        self._first = _records_among(self._first_entries)
        self._began_ns = max(map(_changed_ns, [*self._folders, *(f"{each}/RECORD" for each in self._first)]))
        self._began_s = max(began_s, self._began_ns / 1e9 + 1e-6)  # A file server's clock may be ahead.
        self._first_places = set(map(place_of, self._first_entries))
        self._changed: dict[str, tuple[int, int]] = {}
        self._files: dict[str, str] = {}
        """Those that have been installed since the start, each with its package's folder of records."""
        self._removed: list[str] = []
        """The packages that have no records now. An upgrade begins by removing them."""
        self._gone: set[str] = set()
        """The paths of top-level modules, without their suffixes."""

    def _times(self) -> list[tuple[int, int]]:
        return [_time_and_size(each) for each in self._folders]

    def _entries(self) -> set[str]:
        found = set[str]()
        for folder in self._folders:
            with contextlib.suppress(OSError):
                # pip sets old files aside under a name that begins with a tilde.
                found |= {f"{folder}/{each}" for each in os.listdir(folder) if not each.startswith("~")}
        return found

    def look(self) -> bool:
        """Returns whether anything has been installed or removed since the start."""
        times = self._times()
        if times != self._seen or _records_among(self._changed) != self._changed:
            files, records = dict[str, str](), _records_among(entries := self._entries())
            changed = {path: state for path, state in records.items() if state != self._first.get(path)}
            whole = set(map(_name_of, records.keys() - changed.keys()))
            for path in changed:
                if listed := _listed_in(path):
                    files |= dict.fromkeys(listed, path)
                    whole.add(_name_of(path))
            self._removed = sorted(set(map(_name_of, self._first)) - whole)
            self._gone = self._first_places - set(map(place_of, entries))
            self._files, self._changed, self._seen = files, changed, times
        return times != self._first_times

    def _is_new(self, path: str) -> bool:
        """It may also have been linked into another environment, or have gone."""
        return path.startswith(self._folders) and not 0 < _changed_ns(path) <= self._began_ns

    def _inside(self, file: str) -> list[str]:
        """The file, and then the folders of its package."""
        parent = os.path.dirname(file)
        return [file] if parent in (*self._folders, "/") else [file, *self._inside(parent)]

    def is_added(self, file: str) -> bool:
        """Whether it is part of a package that was not there at the start."""
        return file in self._files or place_of(self._inside(file)[-1]) not in self._first_places

    def is_edited(self, file: str) -> bool:
        """uv and conda also change a file's time, as they link it into another environment."""
        with contextlib.suppress(OSError):
            path, *folders = map(Path, self._inside(file))
            if has_changed_since(self._began_s, reversed(folders)):
                return True
            if has_changed_since(self._began_s, [path]):
                status, digest = path.stat(), hashlib.sha256(path.read_bytes()).digest()
                is_moved = status.st_nlink == 1 and path.parent.stat().st_mtime >= status.st_ctime - 0.01
                is_recorded = (
                    self._digests.get(file) == f"sha256={base64.urlsafe_b64encode(digest).decode()[:-1]}"
                )
                return status.st_mtime >= self._began_s or is_moved or not is_recorded
        return False

    @functools.cached_property
    def _digests(self) -> dict[str, str]:
        return {file: digest for each in self._first for file, digest in _listed_in(each).items()}

    def behind_file(self, file: str) -> str:
        """The package whose upgrade may have written it, if any."""
        if not (records := self._files.get(file)):
            return self._removed[0] if self._removed and self._is_new(file) else ""
        package = _name_of(records)
        return package if package in map(_name_of, self._first) or self._is_second(package, records) else ""

    def behind_absence(self, place: str) -> str:
        """The package whose upgrade may be why there is no module at `place`, if any."""
        folder, name = os.path.split(place)
        if place in self._gone:
            return name
        if os.path.isdir(place):  # It may have yet to get its `__init__.py`.
            return self.behind_file(place)
        if folder in self._folders:
            return ""
        return self.behind_file(file if os.path.exists(file := f"{folder}/__init__.py") else folder)


def place_of(file: str) -> str:
    """The same path for a module, whether it is a source file, a native one or a package."""
    suffix = max(filter(file.endswith, all_suffixes()), key=len, default="")
    return file.removesuffix(suffix).removesuffix("/__init__")


def _records_among(paths: Iterable[str]) -> dict[str, tuple[int, int]]:
    return {each: _time_and_size(f"{each}/RECORD") for each in paths if each.endswith(".dist-info")}


def _changed_ns(path: str) -> int:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ctime_ns
    return 0


def _time_and_size(path: str) -> tuple[int, int]:
    with contextlib.suppress(OSError):
        return (status := os.stat(path)).st_mtime_ns, status.st_size
    return 0, 0


def _name_of(path: str) -> str:
    return os.path.basename(path).partition("-")[0].lower().replace(".", "_")


def _listed_in(path: str) -> dict[str, str]:
    """Each file's digest. Nothing while the record is missing or ends within a line: it is written last."""
    with contextlib.suppress(OSError):
        if (text := Path(path, "RECORD").read_text("utf-8", "surrogateescape")).endswith(("\n", ",,")):
            rows = filter(None, csv.reader(text.split("\n")))
            return {f"{os.path.dirname(path)}/{row[0]}": "".join(row[1:2]) for row in rows}
    return {}
