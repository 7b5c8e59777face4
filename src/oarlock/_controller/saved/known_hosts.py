"""The host lists of this program's sessions. A saved value may have moved to any of their hosts."""

from __future__ import annotations

import contextlib
import weakref
from collections import deque

from oarlock._controller.placement.host_list import HostList, hosts_from_env

_lists = weakref.WeakValueDictionary[int, HostList]()
_latest = deque[HostList](maxlen=1)
"""It outlasts its session, since `renew` and `release` need none."""


def add(hosts: HostList) -> None:
    _lists[id(hosts)] = hosts
    _latest.append(hosts)


def read() -> list[str]:
    """As their files are now. It may block. A program that has had no list may have `OARLOCK_HOSTS`."""
    if not _latest:
        with contextlib.suppress(ValueError):
            return [str(host) for host in hosts_from_env()]
    lists = [each() for each in _lists.valuerefs()]
    return list(dict.fromkeys(str(host) for each in lists if each for host in each.current()))
