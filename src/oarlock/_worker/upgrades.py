"""Keeps a worker from importing a package that was installed anew, since others may have the earlier one."""

from __future__ import annotations

import contextlib
import csv
import os
from collections.abc import Iterable


class Upgrades:
    """Watches the records that installers keep in `folders`. It compares no time with a clock."""

    def __init__(self, folders: Iterable[str]) -> None:
        self._folders = list(folders)
        self._seen, self._first, self._files = self._times(), self._records(), dict[str, str]()

    def _times(self) -> list[int]:
        return [_modified_ns(each) for each in self._folders]

    def _records(self) -> dict[str, int]:
        found = dict[str, int]()
        for folder in self._folders:
            with contextlib.suppress(OSError):
                paths = [f"{folder}/{each}" for each in os.listdir(folder) if each.endswith(".dist-info")]
                found |= {each: _modified_ns(f"{each}/RECORD") for each in paths}
        return found

    def files(self) -> dict[str, str]:
        """Those that have been installed since the start, each with the folder of its package's records."""
        if (times := self._times()) != self._seen:
            files, records = dict[str, str](), self._records()
            changed = {path: at_ns for path, at_ns in records.items() if at_ns != self._first.get(path)}
            for path in changed:
                files |= dict.fromkeys(_listed_in(path), path)
            # An installer writes its record last.
            self._files, self._seen = files, times if all(changed.values()) else []
        return self._files

    def had(self, package: str) -> bool:
        return package in map(name_of, self._first)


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
