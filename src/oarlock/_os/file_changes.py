"""Whether files may have been written, replaced or moved."""

from __future__ import annotations

import stat
from collections.abc import Iterable
from pathlib import Path


def has_changed_since(time_s: float, paths: Iterable[Path], tick_s: float = 0) -> bool:
    """A link counts, and so does its target. A whole second may be `tick_s` early. Raises `OSError`."""
    statuses = (each for path in paths for each in (path.stat(), path.lstat()))
    # A folder that has only gained an entry has equal times, and one that was moved does not.
    moved = (each for each in statuses if not stat.S_ISDIR(each.st_mode) or each.st_ctime > each.st_mtime)
    return any(each.st_ctime + tick_s * each.st_ctime.is_integer() >= time_s for each in moved)
