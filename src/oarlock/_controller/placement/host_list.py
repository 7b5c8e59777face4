"""A fleet's host list, from a list, a file or the environment. Every host comes out as "host:port", once."""

from __future__ import annotations

import contextlib
import functools
import ipaddress
import logging
import os
import re
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeAlias

from oarlock._io.addresses import join_address, normal_host, split_address
from oarlock._os.limits import exhaustion
from oarlock._protocol.agent import DEFAULT_PORT
from oarlock._protocol.domains import checked_domain

Hosts: TypeAlias = Iterable[str] | str | os.PathLike[str]
"""Addresses, or the path of a hosts file."""

_FIRST_UNPRIVILEGED_PORT = 1024
_ADDRESS = re.compile(r"(?:tcp://)?(?:\[(?P<ip>[^\]]+)\]|(?P<name>\w[\w.-]*))(?::(?P<port>[0-9]{1,5}))?")
_ENTRY = re.compile(r"(?:[\w.-]+@)?([^\s,]+)((?:\s+[\w-]+\s*=\s*[^\s,]*)*)")
"""Open MPI's `user@host name=value ...`. The user is for ssh."""
_SLOTS = re.compile(r"\s+(?:max[-_])?slots\s*=\s*([0-9]+)(?!\S)")
_DOMAIN = re.compile(r"\s+domain\s*=\s*(\S*)")


class ListedHost(str):
    """An address, with what its entry in a file says."""

    domain = ""


class CappedHost(ListedHost):
    """The address of a host on which one session may have at most `slots` workers."""

    slots: int


@functools.lru_cache(1 << 14)  # Every placement reads the whole list again.
def parse_host(text: str) -> str:
    why = ""
    try:
        if not (match := _ADDRESS.fullmatch(text)):
            return join_address(normal_host(str(ipaddress.IPv6Address(text))), DEFAULT_PORT)
        host = normal_host(match["name"] or str(ipaddress.IPv6Address(match["ip"])))
        if 0 < (port := int(match["port"] or DEFAULT_PORT)) < 65536:
            return join_address(host, port)
    except ValueError as error:
        why = f": {error}" if match else ""
    raise ValueError(f"{text[:100]!r} is not an address of the form host or host:port{why}")


def _parse_entry(text: str, options: str) -> str:
    """An entry of a file or a setting, which may have been written for MPI or DeepSpeed."""
    name, port = split_address(host := parse_host(text))
    if port < _FIRST_UNPRIVILEGED_PORT and not text.startswith("tcp://"):
        raise ValueError(
            f"{text!r} looks like MPI's host:slots. Write {name} slots={port}, "
            f"or tcp://{host} if the agent does listen on port {port}"
        )
    if unknown := _DOMAIN.sub("", _SLOTS.sub("", options)).strip():
        raise ValueError(f"{unknown[:100]!r} is not of the form slots=N, max_slots=N or domain=NAME")
    if len(domains := {*map(checked_domain, _DOMAIN.findall(options))}) > 1:
        raise ValueError(f"{text!r} has {len(domains)} domains: keep one")
    if caps := _SLOTS.findall(options):
        host = CappedHost(host)
        host.slots = min(map(int, caps))
    if domains:
        host = host if isinstance(host, ListedHost) else ListedHost(host)
        host.domain = domains.pop()
    return host


def _parse_lines(text: str, source: str) -> list[str]:
    hosts = []
    for number, line in enumerate(text.splitlines(), 1):
        try:
            hosts += [_parse_entry(*entry) for entry in _ENTRY.findall(line.partition("#")[0])]
        except ValueError as error:
            raise ValueError(f"{source}, line {number}: {error}") from None
    return _distinct(hosts, source)


def _distinct(hosts: list[str], source: str) -> list[str]:
    if not hosts:
        raise ValueError(f"{source} names no host")
    first: dict[str, str] = {}
    for host in hosts:
        if (earlier := first.setdefault(host, host)) is not host:
            for option, plural in ("slots", "slots"), ("domain", "domains"):
                if getattr(earlier, option, "") != getattr(host, option, ""):
                    raise ValueError(f"{source} names {host} twice with different {plural}: keep one")
    return list(first)


def read_hosts(hosts: Hosts) -> list[str]:
    """Raises `ValueError` for a bad address, an empty list, or a file that cannot be read."""
    if not isinstance(hosts, Iterable | os.PathLike):
        raise TypeError(f"hosts must be addresses or a file, not {hosts!r}: local_fleet simulates hosts")
    if not isinstance(hosts, str | os.PathLike):
        parsed = [host if isinstance(host, ListedHost) else parse_host(host) for host in hosts]
        return _distinct(parsed, "the host list")
    source = f"the hosts file {os.fspath(hosts)!r}"
    try:
        text = Path(hosts).read_text(encoding="utf-8-sig")
    except UnicodeError:
        raise ValueError(f"{source} is not UTF-8: save it in that encoding") from None
    except OSError as error:
        hint = f" (for addresses, pass {hosts.split(',')})" if isinstance(hosts, str) else ""
        raise exhaustion(error) or ValueError(f"cannot read {source}: {error.strerror}{hint}") from None
    return _parse_lines(text, source)


class _HostsFromFile(list[str]):
    """Remembers its file, so that a `HostList` can follow changes to that."""

    def __init__(self, path: Path) -> None:
        super().__init__(read_hosts(path))
        self.path, self.as_read = path.absolute(), list(self)


class HostList:
    """A fleet's hosts, read again for each placement. Creating one raises what `read_hosts` does."""

    def __init__(self, hosts: Hosts) -> None:
        self._last = read_hosts(hosts)
        if isinstance(hosts, _HostsFromFile) and hosts == hosts.as_read:
            hosts = hosts.path
        elif isinstance(hosts, str | os.PathLike):
            hosts = Path(hosts).absolute()
        self._source = self._last if isinstance(hosts, Iterator) else hosts
        self._signature: object = None

    def current(self) -> list[str]:
        """`read` for frequent use. It reads a file that has visibly changed, and anything once a second."""
        signature: object = int(time.monotonic())
        if isinstance(self._source, Path):
            with contextlib.suppress(OSError):
                file = self._source.stat()
                signature = signature, file.st_ino, file.st_size, file.st_mtime_ns
        if signature != self._signature:
            self.read()
            self._signature = signature
        return self._last

    def read(self) -> list[str]:
        """A file that is being rewritten, or has a mistake, must not stop a recovery: the last list holds."""
        try:
            self._last = read_hosts(self._source)
        except ValueError as error:
            logging.getLogger("oarlock").warning("%s; using the hosts that it named before", error)
        return self._last


def hosts_in_setting(text: str, source: str) -> list[str]:
    """A setting is a hosts file if it has a slash or names a file, and otherwise the addresses."""
    if "/" in text.replace("tcp://", "") or os.path.isfile(text):
        return _HostsFromFile(Path(text))
    return _parse_lines(text, source)


def hosts_from_env() -> list[str]:
    """The hosts in `OARLOCK_HOSTS`: addresses between commas or spaces, or the path of a hosts file.

    Raises `ValueError` if it is not set. A `Session` never reads the variable by itself.
    """
    if not (text := os.environ.get("OARLOCK_HOSTS", "").strip()):
        raise ValueError("OARLOCK_HOSTS is not set: give it the fleet's hosts, or the path of a hosts file")
    return hosts_in_setting(text, "OARLOCK_HOSTS")
