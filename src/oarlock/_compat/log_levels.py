"""Noticing that a logger's level has changed."""

from __future__ import annotations

import logging


def log_level_cache() -> dict[object, bool]:
    """A dict that `logging` empties whenever any level changes."""
    cache: dict[object, bool] = logging.root._cache  # type: ignore[attr-defined]
    return cache
