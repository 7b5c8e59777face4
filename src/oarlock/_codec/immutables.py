"""Tells the objects that are known never to change."""

from __future__ import annotations

import dataclasses
import enum
import logging
import re
import types
from typing import Any

import numpy as np

from oarlock._native import is_plain

_WITH_SUBCLASSES = (
    *(type, str, bytes, complex, range, enum.Enum, re.Pattern, logging.Logger, np.number, np.dtype),
    *(types.ModuleType, types.GenericAlias, types.UnionType, types.EllipsisType),
)
_MODULES = frozenset({"typing", "typing_extensions", "annotationlib", "dataclasses", "__future__"})
"""Their objects describe types and fields."""
_CLASSES = {
    "datetime": {"date", "datetime", "timedelta"},
    "decimal": {"Decimal"},
    "fractions": {"Fraction"},
    "pathlib": {"PosixPath", "PurePosixPath"},
    "torch": {"device", "dtype"},
}


def is_immutable(value: Any) -> bool:
    """A class or a module counts, since what it holds travels by rules of its own."""
    if is_plain(value) or (kind := type(value)) is object or issubclass(kind, _WITH_SUBCLASSES):
        return True
    package = kind.__module__.partition(".")[0]
    return (package in _MODULES and kind is not dataclasses.Field) or kind.__name__ in _CLASSES.get(
        package, ()
    )
