"""Describes the environment that a session's workers need, and has every host prepare a template for it."""

from __future__ import annotations

import contextlib
import logging
import os
import select
import site
import sys
import sysconfig
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextvars import ContextVar
from functools import partial

import msgspec

from oarlock._controller.placement.reservation import Reservation
from oarlock._controller.py_modules import PyModule, find_sources
from oarlock._io.byte_stream import deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import MAX_PAYLOAD_BYTES, pack, unpack
from oarlock._io.handshake import Hello, PeerExhausted
from oarlock._os.thread_pool import Pool
from oarlock._protocol.environment import (
    PREPARING,
    Environment,
    LogLevels,
    hash_seed,
    is_shared,
    site_folders,
)
from oarlock._protocol.spec import Node, Spec
from oarlock.errors import Cause, ChannelError, HostLost, OutOfResources, Refused, SessionEnded

_SILENCE_S, _OWN_IMPORTS_S = 5.0, 60
POLL_S = 0.1
_log = logging.getLogger("oarlock")
_LIBRARY = sysconfig.get_path("stdlib")
"""Read now, since `sysconfig` stays broken if its first use finds no free descriptor."""


def check_settings(
    env: Mapping[str, str] | None,
    python: str | os.PathLike[str] | None,
    preload: Iterable[str],
    py_modules: Collection[PyModule],
) -> Environment:
    """The part of the environment that `Session`'s arguments give. Raises `TypeError` or `ValueError`."""
    if not isinstance(env, Mapping | None):
        raise TypeError(f"env must be a mapping of names to values, not {type(env).__name__}")
    variables = {}
    for name, value in (env or {}).items():  # A value may be a secret, so no message shows one.
        if not isinstance(name, str) or not isinstance(value, str | os.PathLike):
            raise TypeError(f"env's names and values must be strings, which is not so for {name!r}")
        variables[os.fsencode(name)] = encoded = os.fsencode(value)
        if not name or "=" in name or "\0" in name or b"\0" in encoded:
            raise ValueError(
                f"env cannot set {name!r}: a name needs a character and no '=', and NUL is barred"
            )
    if python is not None and not isinstance(python, str | os.PathLike):
        raise TypeError(f"python must be the path of an interpreter, not {python!r}")
    interpreter = b"" if python is None else os.fsencode(python)
    if python is not None and (not interpreter or b"\0" in interpreter):
        raise ValueError(f"python must be the path of an interpreter, not {python!r}")
    if isinstance(preload, str | bytes) or not isinstance(preload, Iterable):
        raise TypeError(f"preload must be a list of module names, such as ['torch'], not {preload!r}")
    modules = tuple(preload)
    for module in modules:
        if not isinstance(module, str):
            raise TypeError(f"preload must hold module names, not {module!r}")
        if not all(module.split(".")) or module == "__main__":
            raise ValueError(f"preload needs the full name of an importable module, not {module!r}")
    interpreter = os.path.abspath(interpreter) if b"/" in interpreter else interpreter
    settings = Environment(interpreter, variables, modules, find_sources(py_modules))
    if late := list(filter(is_shared, modules[len(settings.libraries) :])):
        _log.warning("each worker will import %s itself: to start sooner, put that first in preload", late)
    return settings


def complete(settings: Environment, secret: bytes, levels: LogLevels) -> Environment:
    """Adds the rest of what workers take from the controller, to what `located` gave."""
    return msgspec.structs.replace(
        settings,
        variables=settings.variables | hash_seed({**os.environb, **settings.variables}, secret),
        site_folders=() if settings.python else site_folders(),
        logging=levels,
    )


def located(settings: Environment) -> Environment:
    """Adds the controller's directory and path as they are now."""
    directory = b""
    with contextlib.suppress(OSError):
        directory = os.getcwdb()
    before, after = _search_path(own_interpreter=bool(settings.python))
    before[:0] = filter(None, settings.variables.get(b"PYTHONPATH", b"").split(b":"))
    return msgspec.structs.replace(
        settings,
        directory=directory,
        path_before=tuple(_absolute(directory, entry) for entry in before),
        path_after=tuple(_absolute(directory, entry) for entry in after),
    )


def _absolute(directory: bytes, entry: bytes) -> bytes:
    """Links stay, since they may lead elsewhere on each host. But ".." starts from where a link leads."""
    joined = os.path.join(directory, entry)
    return os.path.realpath(joined) if b".." in joined.split(b"/") else os.path.normpath(joined)


def _search_path(*, own_interpreter: bool) -> tuple[list[bytes], list[bytes]]:
    """The controller's `sys.path` in two: what goes before the workers' standard library, and what after.

    The controller's standard library is left out, since the workers' interpreter may be another build. So are
    its installed packages, if the session chose an interpreter for the sake of that one's.
    """
    archive = os.path.join(os.path.dirname(_LIBRARY), "python{}{}.zip".format(*sys.version_info))
    standard = {_LIBRARY, archive, os.path.join(_LIBRARY, "lib-dynload")}
    entries = [entry for entry in sys.path if isinstance(entry, str)]
    split = next((index for index, entry in enumerate(entries) if entry in standard), 0)
    before, after = entries[:split], [entry for entry in entries[split:] if entry not in standard]
    if own_interpreter:
        installed = {*site.getsitepackages(), site.getusersitepackages()}
        after = [entry for entry in after if entry not in installed and not entry.endswith("site-packages")]
    return list(map(os.fsencode, before)), list(map(os.fsencode, after))


may_import_for: ContextVar[Callable[[float], bool] | None] = ContextVar(
    "oarlock_may_import_for", default=None
)
"""If set, is asked again and again whether a preload that has taken so many seconds may go on."""


def refusal(node: Node, text: str) -> Refused:
    error = Refused(text)
    vars(error)["host"] = node.host  # For a supervisor, which may try another.
    return error


def start_failure(
    generation: str, node: Node, problem: object, kind: type[SessionEnded] = HostLost
) -> Exception:
    text = f"{node.host} could not start its workers: {problem}"
    return Cause.of(kind, text, rank=node.first, host=node.host).error(generation)


class ImportTimer:
    """Bounds a generation's imports: first its templates', and then its workers'."""

    def __init__(self, spec: Spec, has_preload: bool) -> None:
        self._spec, self._may_go_on = spec, may_import_for.get() if has_preload else None
        # The runtime's own imports are no work of the user's, so a short limit is only for a preload.
        self._limit_s = max(spec.command_timeout_s, 0 if has_preload else _OWN_IMPORTS_S)
        self._checked_at, self.taken_s = time.monotonic(), 0.0

    def check(self, importing: Sequence[Node]) -> None:
        """Due every `POLL_S`. Raises if the wait for those hosts must end."""
        # Time for which this process was paused counts against nobody.
        before, self._checked_at = self._checked_at, time.monotonic()
        self.taken_s += min(self._checked_at - before, 2 * POLL_S)
        if importing and self.taken_s > self._limit_s:
            names, timeout_s = ", ".join(node.host for node in importing), self._spec.command_timeout_s
            text = f"importing took more than command_timeout_s, {timeout_s:g} s, on {names}"
            raise refusal(importing[0], text)
        if importing and self._may_go_on and not self._may_go_on(self.taken_s):
            text = f"its preload was given up after {self.taken_s:.0f} s"
            raise start_failure(self._spec.generation, importing[0], text)


def prepare(
    environment: Environment, generation: str, hosts: Sequence[tuple[Node, Reservation]], timer: ImportTimer
) -> None:
    """Blocks until every host has a template. Raises `Refused`, or `HostLost`."""
    if len(request := pack(environment)) > MAX_PAYLOAD_BYTES:
        raise Refused(f"env and sys.path take {len(request)} bytes, and the limit is {MAX_PAYLOAD_BYTES}")
    waiting: dict[Node, Channel] = {}
    unshared: dict[str, str] = {}
    lost = partial(start_failure, generation)

    def ask(node: Node, reservation: Reservation) -> None:
        watch, hello = deadline(_SILENCE_S, "its answer"), Hello("prepare", body=reservation.name.encode())
        try:
            waiting[node] = Channel(reservation.connector.open(hello, watch))
            waiting[node].send(request, watch)
        except (ChannelError, Refused) as error:
            raise lost(node, error) from None
        except PeerExhausted as error:
            raise lost(node, error, OutOfResources) from None

    def hear(node: Node) -> None:
        try:
            answers = [unpack(frame[3], PREPARING) for frame in waiting[node].receive()]
        except ChannelError as error:
            raise lost(node, error) from None
        silent_s[node] = 0 if answers else silent_s[node] + elapsed_s
        if silent_s[node] > _SILENCE_S:
            raise lost(node, f"its agent was silent for {_SILENCE_S:g} s")
        for answer in answers:
            if answer.refusal:
                raise refusal(node, f"{node.host} cannot start workers with {answer.refusal}")
            if answer.exhausted:
                raise lost(node, answer.exhausted, OutOfResources)
            if answer.failure:
                raise lost(node, answer.failure)
            if answer.unshared:
                unshared.setdefault(answer.unshared, node.host)
            if answer.ready:
                waiting.pop(node).close()

    try:
        with Pool(32, "oarlock-prepare") as pool:
            list(pool.map(ask, *zip(*hosts, strict=True)))
        silent_s = dict.fromkeys(waiting, 0.0)
        while waiting:
            poller = select.poll()
            for channel in waiting.values():
                poller.register(channel.stream.read_fd, select.POLLIN)
            poller.poll(POLL_S * 1000)
            before_s = timer.taken_s
            timer.check(list(waiting))
            elapsed_s = timer.taken_s - before_s
            for node in list(waiting):
                hear(node)
        for why, host in unshared.items():
            names = ", ".join(environment.libraries)
            _log.warning("workers on %s start slowly, since they cannot share %s: %s", host, names, why)
    finally:
        for channel in waiting.values():
            channel.close()
