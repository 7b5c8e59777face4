"""TCP addresses: how they are written, and how to listen on or connect to a host that has several.

Whoever can change traffic that is in the clear can run code. So without TLS, nothing listens or connects
beyond loopback unless the operator has said that the network is trusted.
"""

from __future__ import annotations

import contextlib
import errno
import ipaddress
import os
import re
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

from oarlock._io.frames import hangup
from oarlock._native import slice_ns
from oarlock._os.limits import exhaustion, is_from_system, naming_limits
from oarlock._os.threads import start_thread
from oarlock.errors import ChannelError, ChannelTimeout, Refused, ResourceExhausted

Target: TypeAlias = tuple[socket.AddressFamily, tuple[Any, ...]]
Targets: TypeAlias = tuple[Target, ...]
"""Immutable, since callers share one lookup's answer, and it is kept for later ones."""

_NAME = re.compile(r"\w[\w.-]*")
_NUMBERS = re.compile(r"(?:(?:0x[0-9a-f]*|[0-9]+)(?:\.|$))+", re.IGNORECASE)
_SYN_SENT = 2
_NOT_HERE = errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT, errno.ENODEV
NO_ROUTE = errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EHOSTDOWN, errno.ENETDOWN, errno.ENONET, errno.EINVAL
"""These say nothing about the far end, and so count as silence. A blackhole route gives the last."""
REROUTE_S = 0.1
"""Between tries of an address that has no route."""
_UNANSWERED_S, _REDIAL_S = 3.2, 0.8
"""Before Linux 6.5, TCP asks again after 1, 3 and 7 s. So after the first of these, a dial starts anew."""
_HEAD_START_S = 0.25
"""Of a name's first address over its last."""
LOOKUP_S = 12.0
"""The C library tries up to three nameservers, and gives each 5 s."""
_SLOW_LOOKUP_S = 0.5
_last_answers: dict[tuple[str, int], Targets] = {}
_slow_lookups: dict[tuple[str, int], tuple[threading.Thread, list[Targets | BaseException]]] = {}
"""Later callers join these, or threads would pile up behind a silent nameserver."""
os.register_at_fork(after_in_child=_slow_lookups.clear)


def normal_host(host: str) -> str:
    """A name in ASCII, or an IP address in its one usual form. Raises `ValueError` for anything else."""
    name = host if host.isascii() else host.encode("idna").decode()
    with contextlib.suppress(ValueError):
        ip = ipaddress.ip_address(name)
        return str(getattr(ip, "ipv4_mapped", None) or ip)
    if _NUMBERS.fullmatch(name):  # The C library reads 010 as 8, 0x10 as 16, and 10.1 as 10.0.0.1.
        raise ValueError("write an IPv4 address as four decimal numbers up to 255, with no leading zeros")
    if not _NAME.fullmatch(name):
        raise ValueError("its host is neither a name nor an IP address")
    return name


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    try:
        if not (port.isascii() and port.isdigit()) or int(port) > 65535:
            raise ValueError("it must end in a port, up to 65535")
        return normal_host(host.strip("[]")), int(port)
    except ValueError as error:
        raise ValueError(f"{address!r} is not an address of the form host:port: {error}") from None


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(ip: str) -> bool:
    return ipaddress.ip_address(normal_host(ip)).is_loopback


def _permitted(targets: Targets, action: str, is_local: Callable[[str], bool]) -> list[Target]:
    if os.environ.get("OARLOCK_TLS") or os.environ.get("OARLOCK_PLAINTEXT") == "1":
        return list(targets)
    if local := [target for target in targets if is_local(target[1][0])]:
        return local
    raise Refused(
        f"{action} {targets[0][1][0]} would send traffic beyond this machine in the clear. Set OARLOCK_TLS to"
        " a folder of certificates, or OARLOCK_PLAINTEXT=1 if you trust everyone on the network"
    )


def _leads_here(ip: str) -> bool:
    return is_loopback(ip) or ipaddress.ip_address(normal_host(ip)).is_unspecified


def _resolve(host: str, port: int) -> Targets:
    try:
        # Given a string, it would import the IDNA codec, which takes time and descriptors.
        found: list[Any] = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        if error.errno == socket.EAI_MEMORY:
            raise MemoryError from None
        socket.socket(socket.AF_UNIX).close()  # A resolver that cannot open its files says "not known".
        raise
    targets: list[Target] = []
    for family, _, _, _, address in found:
        if family == socket.AF_INET6 and not address[3] and ipaddress.ip_address(address[0]).is_link_local:
            # A zone means something on one host only, so these travel between hosts without it.
            targets += [(family, (*address[:3], zone)) for zone, _ in socket.if_nameindex()]
        else:
            targets.append((family, address))
    return tuple(dict.fromkeys(targets))


def _is_numeric(host: str) -> bool:
    return bool(_NUMBERS.fullmatch(host)) or ":" in host


def resolve(host: str, port: int, watch: Callable[[], None]) -> Targets:
    """The C library may take any time over a name and cannot be stopped, so a thread waits for it.

    If that is slow, or no nameserver answers, the last answer stands in. The handshake checks who is there.
    """
    if _is_numeric(host):
        return _resolve(host, port)
    key, patient_until = (host, port), time.monotonic() + _SLOW_LOOKUP_S
    thread, outcome = _slow_lookups.get(key, (None, []))

    def look_up() -> None:
        try:
            _last_answers[key] = targets = _resolve(host, port)
            outcome.append(targets)
        except socket.gaierror as error:
            if error.errno != socket.EAI_AGAIN:
                _last_answers.pop(key, None)
            outcome.append(_last_answers.get(key) or error)
        except BaseException as error:
            outcome.append(error)

    if outcome or not (thread and thread.is_alive()):
        outcome = []
        try:
            thread = start_thread("oarlock-lookup", look_up)
        except (ResourceExhausted, RuntimeError):  # Out of threads, or the interpreter is exiting.
            return _resolve(host, port)
    while not outcome:
        thread.join(slice_ns() / 1e9)
        if not outcome and time.monotonic() >= patient_until:
            _slow_lookups[key] = thread, outcome
            if last := _last_answers.get(key):
                return last
        try:
            watch()
        except ChannelTimeout as error:
            raise ChannelTimeout(f"{error}: {unresolved(host)}") from None
    thread.join()  # A relay forks afterwards.
    if isinstance(outcome[0], BaseException):
        raise outcome[0]
    return outcome[0]


def unresolved(host: str) -> str:
    return f"DNS has not answered for {host}: check the nameservers, or give an IP address"


@naming_limits()
def listen(host: str, port: int) -> socket.socket:
    """On the first of the host's addresses that this machine has, IPv4 first. "::" serves IPv4 too."""
    targets = _permitted(_resolve(normal_host(host), port), "listening on", is_loopback)
    return _listen_on_first(sorted(targets, key=lambda target: target[0]))


@naming_limits()
def listen_on_loopback() -> socket.socket:
    return _listen_on_first([(socket.AF_INET, ("127.0.0.1", 0)), (socket.AF_INET6, ("::1", 0))])


def _listen_on_first(targets: list[Target]) -> socket.socket:
    (family, address), *others = targets
    try:
        with contextlib.ExitStack() as on_error:
            sock = on_error.enter_context(socket.socket(family))
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if family == socket.AF_INET6:
                sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
            sock.bind(address)
            sock.listen(4096)
            on_error.pop_all()
            return sock
    except OSError as error:
        if not others or error.errno not in _NOT_HERE:
            raise
    return _listen_on_first(others)


def _start_connecting(family: socket.AddressFamily, target: tuple[Any, ...]) -> socket.socket:
    sock = socket.socket(family)
    sock.setblocking(False)
    if (status := sock.connect_ex(target)) not in (0, errno.EINPROGRESS):
        sock.close()
        raise OSError(status, os.strerror(status))
    return sock


def _is_unanswered(sock: socket.socket) -> bool:
    return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _SYN_SENT


def begin_connecting(address: str) -> socket.socket | None:
    """Never blocks, and so returns None unless the host is one IP address. Raises `OSError` or `Refused`."""
    host, port = split_address(address)
    targets = _resolve(host, port) if _is_numeric(host) else ()
    return (
        _start_connecting(*_permitted(targets, "connecting to", _leads_here)[0])
        if len(targets) == 1
        else None
    )


def connect(address: str, watch: Callable[[], None]) -> socket.socket:
    """Races the host's addresses, and returns the first connection on which the far end has spoken.

    The next address starts when one fails or has had its head start. Raises `ChannelError` if all fail,
    and `Refused` if none may be used without TLS. Those with no route are tried again for as long as
    `watch` allows, unless another has failed in some other way.
    """
    racing: dict[int, tuple[socket.socket, Target]] = {}
    poller, problems, next_at = select.poll(), list[ChannelError](), 0.0
    unrouted, no_route, again_at = list[Target](), "", 0.0

    @contextlib.contextmanager
    def noting_failure(target: Target | None = None) -> Iterator[None]:
        nonlocal no_route, again_at
        try:
            yield
        except OSError as error:
            if exhaustion(error) or not is_from_system(error):
                raise
            if target and error.errno in NO_ROUTE:
                unrouted.append(target)
                no_route, again_at = error.strerror or str(error), time.monotonic() + REROUTE_S
            else:
                problems.append(ChannelError(error.strerror or str(error)))

    untried: list[Target] = []
    with noting_failure():
        untried = _permitted(resolve(*split_address(address), watch), "connecting to", _leads_here)
    watch()
    gap_s, redial_at = _HEAD_START_S / max(1, len(untried) - 1), time.monotonic() + _UNANSWERED_S
    with contextlib.ExitStack() as losers:
        while untried or racing or (unrouted and not problems):
            if unrouted and not (untried or problems) and time.monotonic() >= again_at:
                untried, unrouted = unrouted, []
            if time.monotonic() >= redial_at:
                redial_at = time.monotonic() + _REDIAL_S
                for fd in [fd for fd, (sock, _) in racing.items() if _is_unanswered(sock)]:
                    poller.unregister(fd)
                    sock, target = racing.pop(fd)
                    sock.close()
                    untried.append(target)
            if untried and time.monotonic() >= next_at:
                with noting_failure(target := untried.pop(0)):
                    sock = losers.enter_context(_start_connecting(*target))
                    racing[sock.fileno()], next_at = (sock, target), time.monotonic() + gap_s
                    poller.register(sock, select.POLLIN)
                continue
            wait_s = min(slice_ns() / 1e9, next_at - time.monotonic() if untried else 1)
            if not (ready := poller.poll(max(0, wait_s) * 1000)):
                try:
                    watch()
                except ChannelTimeout as error:
                    raise ChannelTimeout(f"{error}: {no_route}") if no_route else error from None
            for fd, _ in ready:
                poller.unregister(fd)
                (sock, target), next_at = racing.pop(fd), 0
                with noting_failure(target):
                    if sock.recv(1, socket.MSG_PEEK):
                        return socket.socket(sock.family, sock.type, sock.proto, sock.detach())
                    problems.append(hangup(0))
                sock.close()
    raise type(problems[-1])("; ".join(dict.fromkeys(filter(None, [no_route, *map(str, problems)]))))
