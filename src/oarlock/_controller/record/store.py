"""Where a record is kept: a few keys, each of which is replaced whole, and only by one who has read it."""

from __future__ import annotations

from typing import Protocol

RECORD, PROGRAMS = "record", "program-"


class Store(Protocol):
    """Its calls block, one at a time. They raise `Refused`, or `Unavailable` if trying again may help.

    A write that raises may have happened. A *revision* changes with each write, and is 0 for a missing key.
    """

    is_shared: bool
    """Otherwise no other program can be using it."""

    def where(self, key: str) -> str:
        """For people."""

    def revisions(self) -> dict[str, int]:
        """Of all keys."""

    def read(self, key: str) -> tuple[bytes, int]:
        """With its revision."""

    def write(self, key: str, data: bytes | None, revision: int) -> int | None:
        """None deletes it. Returns its new revision, or None if `revision` was not the latest."""

    def close(self) -> None: ...
