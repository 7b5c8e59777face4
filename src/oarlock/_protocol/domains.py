"""Which hosts fail together, and so where a value's next copy should go.

A *domain* is a name for hosts that one fault can take, such as a rack. An agent gives its own as it admits a
connection, and a hosts file overrides that. Hosts with none are told apart by their distance in the list.
"""

from __future__ import annotations

import re
from collections.abc import Iterable
from typing import NamedTuple

_NAME = re.compile(r"[\w./:-]{1,100}")


def checked_domain(name: str) -> str:
    if not _NAME.fullmatch(name):
        raise ValueError(f"{name[:120]!r} is no domain: use 1 to 100 letters, digits and any of . _ - / :")
    return name


class Site(NamedTuple):
    domain: str = ""
    position: float = -1
    """How far along the saver's list the host is, from 0 to 1. The list's ends meet."""


def shares_domain(site: Site, others: Iterable[Site]) -> bool:
    return any(site.domain == each.domain != "" for each in others)


def distance(site: Site, others: Iterable[Site]) -> float:
    """To the nearest of them. Zero if that is not known."""
    gaps = [abs(site.position - each.position) for each in others if min(site.position, each.position) >= 0]
    return min((min(gap, 1 - gap) for gap in gaps), default=0)
