"""Keeps a worker from importing a package that was installed anew, since others may have the earlier one."""

from __future__ import annotations

import contextlib
import csv
import fnmatch
import os
from collections.abc import Iterable


class Upgrades:
    """Watches the records that installers keep in `folders`. It compares no time with a clock."""

    def __init__(self, folders: Iterable[str]) -> None:
        self._folders = list(folders)
        self._seen, self._first, self._files = self._times(), self._records(), dict[str, str]()
        self._began_ns = max(map(_changed_ns, [*self._folders, *(f"{each}/RECORD" for each in self._first)]))
        self.removed: list[str] = []
        """The records of packages that have none now. An upgrade begins by removing them."""

    def _times(self) -> list[int]:
        return [_modified_ns(each) for each in self._folders]

    def _records(self) -> dict[str, int]:
        found = dict[str, int]()
        for folder in self._folders:
            with contextlib.suppress(OSError):
                # pip sets old records aside under a name that begins with a tilde.
                paths = [f"{folder}/{each}" for each in fnmatch.filter(os.listdir(folder), "[!~]*.dist-info")]
                found |= {each: _modified_ns(f"{each}/RECORD") for each in paths}
        return found

    def files(self) -> dict[str, str]:
        """Those that have been installed since the start, each with the folder of its package's records."""
        if (times := self._times()) != self._seen:
            files, records = dict[str, str](), self._records()
            changed = {path: at_ns for path, at_ns in records.items() if at_ns != self._first.get(path)}
            for path in changed:
                files |= dict.fromkeys(_listed_in(path), path)
            whole = {name_of(path) for path, at_ns in records.items() if at_ns}
            self.removed = [
                path for path, at_ns in self._first.items() if at_ns and name_of(path) not in whole
            ]
            # An installer writes its record last.
            self._files, self._seen = files, times if all(changed.values()) else []
        return self._files

    def may_be_unpacking(self, file: str) -> bool:
        return file.startswith((*self._folders,)) and _changed_ns(file) > self._began_ns

    def had(self, package: str) -> bool:
        return package in map(name_of, self._first)


def _changed_ns(path: str) -> int:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ctime_ns
    return 0


def _modified_ns(path: str) -> int:
    try:
        return os.stat(path).st_mtime_ns
    except OSError:
        return 0


def name_of(path: str) -> str:
    return os.path.basename(path).partition("-")[0].lower().replace(".", "_")


def _listed_in(path: str) -> list[str]:
    try:
        with open(f"{path}/RECORD", encoding="utf-8", errors="surrogateescape", newline="") as record:
            return [f"{os.path.dirname(path)}/{row[0]}" for row in csv.reader(record) if row]
    except OSError:
        return []
