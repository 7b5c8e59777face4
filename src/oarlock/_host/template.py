"""A template: an interpreter that has imported Oarlock and tested libraries. Relays fork from it.

It has one thread and runs no user code. On descriptor 3 it tells the agent "ready", and then hears:

- "check": is this template still what a new interpreter would be? It answers "fresh" or "stale",
  and with "stale" any limit that it has reached. Or it answers "unshared", and why.
- "launch": fork a relay. The relay is forked twice over, so that it becomes the agent's child.
- "quit": none of its generations is left.

It is also the last guard of its generations. When a relay has gone it kills what that left behind, so
nothing survives even if the agent was killed too.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from oarlock._host import containment, processes
from oarlock._host.import_snapshot import ImportSnapshot, Searches
from oarlock._host.relay import run_relay
from oarlock._host.relay_start import START_ERRORS, RelayOrder, RelayStart, read_memory_file, refuse_launch
from oarlock._host.template_boot import SETTINGS_FD, has_site, refuse, search_path
from oarlock._host.template_libraries import import_libraries
from oarlock._io import takeover, tls
from oarlock._io.byte_stream import ByteStream
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import pack
from oarlock._io.handshake import Hello
from oarlock._io.loop import Loop
from oarlock._os import process_control
from oarlock._os.reserves import check_descriptors, run_through_shortages, shortage, spare_descriptors
from oarlock._protocol import module_archive
from oarlock._protocol.environment import ENVIRONMENT, Environment
from oarlock._protocol.timing import ORPHAN_S
from oarlock._worker import places
from oarlock._worker.teardown import note_inherited
from oarlock.errors import ChannelError

_OwnPath = tuple[list[str], list[str]]
_AGENT_FD = 3
_LAUNCH_DESCRIPTORS = 8
_LAST_WORDS_S = 0.3
"""After its relay has gone, a store may still have to tell the other hosts."""
_ALWAYS_NEEDED = ("ml_dtypes", "encodings.idna")
"""Imported late, by every worker that meets bfloat16 and every relay that looks up an address."""


@dataclass
class _Imports:
    """What a template's imports depended on."""

    snapshot: ImportSnapshot | None
    """Without one, the template is stale from the start."""
    had_site: bool | None
    """Whether this host had the controller's environment, where that chose the import hooks."""
    directory: bytes | None
    """In which it imported libraries, if any."""
    wanted: set[str]
    """The modules that those looked for."""
    added_path: list[str]
    """What they added to `sys.path`."""


class Template:
    def __init__(self, agent: FdSocket, own_path: _OwnPath, imports: _Imports) -> None:
        self._loop, self._agent = Loop(), agent
        self._own_path, self._imports = own_path, imports
        self._groups: dict[int, int] = {}
        """By the mark of each generation that it guards: the relay's process group, once known."""
        self._module_folders: dict[int, Path | None] = {}
        self._heard: dict[int, bytes] = {}
        """What each relay has written: its own pid, and later those of any scripts."""
        self._has_agent = True

    def run(self) -> NoReturn:
        self._loop.on_readable(self._agent.fd, self._hear_agent)
        self._tell_agent("ready")
        run_through_shortages(self._loop.run, "a template", lambda _: None)
        os._exit(0)

    def _tell_agent(self, word: str, text: str = "") -> None:
        with contextlib.suppress(ChannelError):
            self._agent.send(Hello(word, body=text.encode()), (), lambda: None)

    def _hear_agent(self) -> None:
        try:
            with spare_descriptors():
                message = self._agent.receive()
        except ChannelError:
            self._has_agent = False
            self._loop.on_readable(self._agent.fd, None)
            # A relay that has lost its agent ends its generation, so one that is still there then is frozen,
            # or is waiting for its scripts.
            return self._loop.after(ORPHAN_S if self._groups else 0, self._sweep_all)
        if not message:
            return
        request, fds = message[0].route, message[1]
        if request == "quit":
            self._loop.stop()
        elif request == "check":
            self._check(fds)
        elif fds:
            with _reporting_failure(fds[1], fds[-1], key := message[0].key):
                self._launch(msgspec.msgpack.decode(read_memory_file(fds[0]), type=RelayOrder), fds[1:], key)
        for fd in fds:
            os.close(fd)

    def _check(self, fds: list[int]) -> None:
        try:
            check_descriptors(_LAUNCH_DESCRIPTORS)
            environment = ENVIRONMENT.decode(read_memory_file(fds[0]))
            files = environment.files + environment.py_modules
            if own := self._imports.wanted.intersection(name for name, _ in files):
                self._tell_agent("unshared", f"they look for {min(own)}, and the session has its own")
            else:
                self._tell_agent("fresh" if self._suits(environment) else "stale")
        except (*START_ERRORS, IndexError) as error:
            self._tell_agent("stale", shortage(error, "a template"))

    def _suits(self, environment: Environment) -> bool:
        imports, entries = self._imports, environment.path_before + environment.path_after
        return (
            imports.had_site in (None, has_site(entries, environment.site_folders))
            and imports.directory in (None, _resolved(environment.directory))
            and bool(imports.snapshot and imports.snapshot.holds_for(self._path_for(environment)))
        )

    def _path_for(self, environment: Environment) -> list[str]:
        return search_path(environment.path_before, environment.path_after, self._own_path)

    def _launch(self, order: RelayOrder, fds: list[int], key: bytes) -> None:
        def fork_relay() -> None:
            with _reporting_failure(fds[0], fds[-1], key):
                processes.fork("oarlock-relay", kept, lambda: self._become_relay(order, fds, key, held))

        # Only the relay keeps the writing end, so the reading end hangs up when the relay has gone.
        watched, held = os.pipe()
        self._groups[order.mark], self._module_folders[order.mark] = 0, order.module_folder
        self._loop.on_readable(watched, lambda: self._hear_relay(watched, order.mark))
        kept = [*fds, held]
        try:
            helper = processes.fork("oarlock-forker", kept, fork_relay)
        finally:
            os.close(held)
        os.waitpid(helper, 0)

    def _become_relay(self, order: RelayOrder, fds: list[int], key: bytes, held: int) -> None:
        agent, shared = FdSocket(socket.socket(fileno=fds[0])), len(order.host_fd_names)
        # In this order, either the agent's search finds the mark, or the agent has hung up and this exits.
        containment.take_mark(order.mark)
        with contextlib.suppress(BrokenPipeError):
            os.write(held, b"%d" % os.getpid())
        try:
            agent.try_send(Hello("started", body=b"%d" % os.getpid()))
        except ChannelError:
            return
        tls.adopt_pair(order.tls_pair)
        environment = order.environment
        places.begin(environment)
        sys.path[:] = self._path_for(environment) + self._imports.added_path
        importlib.invalidate_caches()
        host_fds = dict(zip(order.host_fd_names, fds[1:], strict=False))
        link = takeover.inherit(fds[1 + shared :], key)
        run_relay(
            RelayStart(
                order.spec,
                order.node,
                environment,
                order.secret,
                order.interface,
                link,
                agent,
                host_fds,
                held,
            )
        )
        containment.kill_strays(os.getpid())
        try:
            agent.try_send(Hello("exiting"))
        except ChannelError:  # The template may have been killed as well.
            time.sleep(_LAST_WORDS_S)
            containment.kill_marked(order.mark)
            module_archive.remove(order.module_folder)
            os.killpg(0, signal.SIGKILL)

    def _hear_relay(self, watched: int, mark: int) -> None:
        if data := os.read(watched, 4096):
            heard = self._heard[mark] = self._heard.get(mark, b"") + data
            self._groups[mark] = int(heard.split()[0])
            return
        self._loop.on_readable(watched, None)
        os.close(watched)
        self._sweep_later(mark)

    def _script_pids(self, mark: int) -> list[int]:
        return list(map(int, self._heard.get(mark, b"").split()[1:]))

    def _sweep_later(self, mark: int) -> None:
        containment.after_orphans(self._loop, mark, self._script_pids(mark), lambda: self._sweep(mark))

    def _sweep_all(self) -> None:
        self._sweep(*[mark for mark in self._groups if not self._script_pids(mark)])
        for mark in self._groups:
            self._sweep_later(mark)

    def _sweep(self, *marks: int) -> None:
        for mark in marks:
            # A living agent has done this already, and the number may since have gone to another group.
            if (group := self._groups.pop(mark, 0)) and not self._has_agent:
                containment.signal_group(group, signal.SIGKILL)
            self._heard.pop(mark, None)
            containment.kill_marked(mark)
            module_archive.remove(self._module_folders.pop(mark, None))
        if not self._has_agent and not self._groups:
            self._loop.stop()


@contextlib.contextmanager
def _reporting_failure(agent_fd: int, link_fd: int, key: bytes) -> Iterator[None]:
    try:
        yield
    except START_ERRORS as error:
        reason = refuse_launch(takeover.inherit([link_fd], key), error, "a template")
        with contextlib.suppress(ChannelError):
            ByteStream([agent_fd]).write([pack(Hello("failed", body=reason.encode()))])


def _enter(directory: bytes) -> None:
    with contextlib.suppress(OSError, ValueError):
        os.chdir(directory)


def _resolved(directory: bytes) -> bytes:
    return os.path.realpath(directory) if os.path.isdir(directory) else b""


def load(
    settings: dict[str, Any], own_path: _OwnPath, started_at: float, searches: Searches
) -> Callable[[], NoReturn]:
    """Does the imports, and returns what then serves the agent."""
    process_control.set_name("oarlock-templ")
    for fd in (_AGENT_FD, SETTINGS_FD):
        os.set_inheritable(fd, False)
    agent, path = FdSocket(socket.socket(fileno=_AGENT_FD)), list(sys.path)
    # An import may never return, and nothing reads the agent's socket meanwhile.
    try:
        processes.die_with(settings["agent_pid"])
    except OSError as error:
        refuse(str(error.strerror))
    process_control.keep_freed_memory()
    for module in _ALWAYS_NEEDED:
        importlib.import_module(module)
    tls.load_library()
    directory, own_searches = None, set(searches)
    if libraries := settings["libraries"]:
        _enter(directory := _resolved(settings["directory"]))
        gc.freeze()
        import_libraries(libraries)
    wanted, added_path = searches.keys() - own_searches, [entry for entry in sys.path if entry not in path]
    importlib.invalidate_caches()  # Relays call it, and on newer Pythons the first call imports a lot.
    snapshot = ImportSnapshot(path, searches)
    # A second attempt trusts the files, since a file server's clock may be ahead of this host's.
    is_torn = settings["is_first_attempt"] and snapshot.changed_since(started_at)
    _enter(settings["agent_directory"])
    note_inherited()
    gc.freeze()
    process_control.move_heap_to_huge_pages()
    process_control.signal_on_parent_exit(0)
    had_site = settings["has_site"] if settings["other_site"] else None
    imports = _Imports(None if is_torn else snapshot, had_site, directory, wanted, added_path)
    template = Template(agent, own_path, imports)
    os.close(SETTINGS_FD)
    return template.run
