"""The host agent: owns this host's slots, leases them, and forks a relay for each generation.

Every connection to the host arrives at the agent's one port, and is handed on once it has authenticated.
A generation's processes share a process group, which the agent kills when the lease or the relay ends.
The agent keeps nothing on disk, so one that restarts revives nothing. Silence is counted in
patrols, not on the clock, so time for which the agent itself was paused counts against nobody.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import logging
import os
import resource
import secrets
import signal
import socket
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from oarlock.errors import ChannelError
from oarlock.host.forks import Forwarder, adopt_orphans, fork, fork_group, libc, on_child_exit
from oarlock.host.relay import run_relay
from oarlock.host.shelf import Shelf
from oarlock.membership.commands import LAUNCH
from oarlock.membership.leases import LAPSE_S, TO_AGENT, Held, HostStatus, LeaseStatus, Stop, Take
from oarlock.membership.messages import Part, Spec
from oarlock.membership.timing import KILL_AFTER_S, LINK_SILENCE_S, PING_S, now_s
from oarlock.wire import tls
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, pack, unpack
from oarlock.wire.handshake import Admission, Answer, Gate, Hello, announce
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.secret import load_secret
from oarlock.wire.streams import Stream

_log = logging.getLogger("oarlock")
_MAX_MESSAGE_BYTES = 1 << 16
_RETRY_S, _SPARE_DESCRIPTORS = 1.0, 16
_LAST_WORDS_S = 0.2
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


@dataclass
class _Run:
    """One part of one generation."""

    spec: Spec
    part: Part
    group: int
    relay: Forwarder
    silent_s: float = 0
    killed: bool = False


@dataclass(eq=False)
class _Lease:
    name: str
    controller: str
    connection: Connection
    silent_s: float = 0
    slots: int = 0
    run: _Run | None = None
    asked: int = 0
    carried_out: int = 0
    keeps_slots: bool = True

    def status(self) -> LeaseStatus:
        if not self.run or self.run.killed:
            return LeaseStatus(self.controller, self.slots)
        spec, ranks = self.run.spec, list(self.run.part.ranks)
        return LeaseStatus(self.controller, self.slots, spec.generation, spec.size, ranks, spec.store)


class Agent:
    def __init__(self, listener: socket.socket, slots: int, secret: bytes, owner: Mailbox | None) -> None:
        self._listener, self._slots, self._secret, self._owner = listener, slots, secret, owner
        self._loop, self._parent = Loop(), os.getppid()
        self._leases: dict[str, _Lease] = {}
        self._quitting = self._draining = False
        self._problem = ""
        self._counts: Counter[str] = Counter()
        self._shelf = Shelf(self._loop)
        self._gate = Gate(self._loop, listener, secret, self._admit, spread=True)

    def serve_http(self, listener: socket.socket) -> None:
        from oarlock.host.metrics import MetricsServer  # Too slow to import for every local session.

        def counts() -> Counter[str]:
            return self._counts + Counter(dropped_connections=self._gate.dropped)

        MetricsServer(self._loop, listener, self._status, counts)

    def run(self) -> None:
        adopt_orphans()
        on_child_exit(self._loop, self._reaped)
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: setattr(self, "_quitting", True))
        if self._owner:
            self._loop.on_readable(self._owner.fd, self._read_owner)
        self._loop.every(PING_S, self._patrol)
        self._loop.run()

    def _status(self) -> HostStatus:
        leases = [lease.status() for lease in self._leases.values() if lease.slots]
        problem = "shutting down" if self._quitting else self._problem
        leased = sum(lease.slots for lease in leases)
        return HostStatus(self._slots, leased, self._draining, problem, self._shelf.kept_bytes, leases)

    def _read_owner(self) -> None:
        assert self._owner
        try:
            letter = self._owner.receive()
        except ChannelError:
            self._loop.on_readable(self._owner.fd, None)
            self._quitting = True
            return self._patrol()
        if letter and letter[1]:
            (answer, taker), stream = self._admit(letter[0]), Stream(letter[1])
            with contextlib.suppress(ChannelError):  # The taker finds that its dialler has gone.
                stream.write([pack(answer)])
            (taker or Stream.close)(stream)

    def _admit(self, hello: Hello) -> Admission:
        if hello.route == "lease":
            return Answer(), partial(self._open_lease, hello.body[:300].decode(errors="replace"))
        if hello.route in ("drain", "undrain"):
            self._draining = hello.route == "drain"
            return Answer(), self._tell_status
        if hello.route == "status":
            return Answer(), self._tell_status
        if hello.route == "launch":
            return self._admit_launch(hello)
        if not hello.generation:
            return Answer(refusal=f"it is an agent, and does not serve {hello.route[:64]!r}"), None
        for lease in self._leases.values():
            run = lease.run
            if (
                run
                and not run.killed
                and run.spec.generation == hello.generation
                and hello.rank in run.part.ranks
            ):
                return Answer(hello.generation), self._passer(run.relay, hello)
        return Answer(refusal=f"generation {hello.generation!r} has no rank {hello.rank} running here"), None

    @staticmethod
    def _passer(relay: Forwarder, hello: Hello) -> Callable[[Stream], None]:
        return lambda stream: relay.forward(hello, stream)

    def _tell_status(self, stream: Stream) -> None:
        connection = Connection(
            self._loop, Channel(stream, _MAX_MESSAGE_BYTES), lambda _: None, lambda _: None
        )
        connection.post(pack(self._status()))
        self._loop.after(LINK_SILENCE_S, connection.close)

    def _open_lease(self, controller: str, stream: Stream) -> None:
        connection = Connection(
            self._loop,
            Channel(stream, _MAX_MESSAGE_BYTES),
            lambda frames: self._hear_controller(lease, frames),
            lambda _: self._end_lease(lease),
        )
        lease = _Lease(secrets.token_hex(16), controller, connection)
        self._leases[lease.name] = lease
        self._answer(lease)

    def _hear_controller(self, lease: _Lease, frames: list[Frame]) -> None:
        if len(lease.connection.channel.unsent) > _MAX_MESSAGE_BYTES:
            raise ChannelError("the controller reads no answers")
        lease.silent_s = 0
        for _, _, number, payload in frames:
            request, lease.asked = unpack(payload, TO_AGENT), number
            if isinstance(request, Take):
                in_use = lease.run.part.count if lease.run else 0
                lease.slots = max(in_use, min(request.slots, lease.slots + self._status().free))
            elif isinstance(request, Stop):
                lease.keeps_slots = request.keep_slots
                if lease.run:
                    self._kill(lease.run)
        self._answer(lease)

    def _answer(self, lease: _Lease) -> None:
        if not (lease.run and lease.run.killed):
            lease.carried_out = lease.asked
            lease.slots *= lease.keeps_slots
        held = Held(lease.name, lease.slots, self._status().free, self._slots)
        lease.connection.post(pack(held, lease.carried_out))

    def _end_lease(self, lease: _Lease) -> None:
        lease.connection.close()
        if run := lease.run:
            # The relay ends by itself when its controller goes, and first tells the workers why.
            self._loop.after(2 * KILL_AFTER_S + PING_S, lambda: self._kill(run))
            if self._quitting:
                # Both ends see this: the relay reports its agent lost, and is killed after those last words.
                with contextlib.suppress(OSError):
                    run.relay.mailbox.sock.shutdown(socket.SHUT_RDWR)
        self._settle()

    def _admit_launch(self, hello: Hello) -> Admission:
        launch = unpack(hello.body, LAUNCH)
        lease = self._leases.get(launch.lease)
        part = next((part for part in launch.spec.parts if part.first == hello.rank), None)
        if self._quitting:
            return Answer(refusal="the agent is shutting down"), None
        if not (lease and lease.connection.open and not lease.run and part and 0 < part.count <= lease.slots):
            return Answer(refusal="the controller holds no lease here for those workers"), None
        if part.first < 0 or not part.ranks.stop <= launch.spec.size < 1 << 31:
            return Answer(refusal="those workers are not in their generation"), None
        return Answer(hello.generation), lambda stream: self._launch(lease, launch.spec, part, stream)

    def _launch(self, lease: _Lease, spec: Spec, part: Part, stream: Stream) -> None:
        interface = self._listener.getsockname()[0]

        def main(agent: Mailbox) -> None:
            run_relay(spec, part, self._secret, interface, stream, agent, self._shelf.mailbox)

        try:
            with contextlib.closing(stream):
                group, mailbox = fork_group("oarlock-relay", [*stream.fds, self._shelf.mailbox.fd], main)
        except OSError as error:
            self._counts["launch_failures"] += 1
            _log.error("oarlock agent: cannot start a relay: %s", error)
            if not self._problem:
                self._loop.after(_RETRY_S, self._try_forking)
            self._problem = f"cannot start processes: {error.strerror}"
            return self._end_lease(lease)
        self._counts["launches"] += 1
        run = lease.run = _Run(spec, part, group, Forwarder(self._loop, mailbox))
        self._loop.on_readable(mailbox.fd, lambda: self._hear_relay(run))

    def _try_forking(self) -> None:
        """After a failed launch, the agent offers no slots until this has worked."""
        try:
            with contextlib.ExitStack() as headroom:
                for _ in range(_SPARE_DESCRIPTORS):
                    headroom.callback(os.close, os.dup(self._listener.fileno()))
                fork_group("oarlock-trial", [], lambda _: None)[1].close()
            self._problem = ""
        except OSError:
            self._loop.after(_RETRY_S, self._try_forking)

    def _hear_relay(self, run: _Run) -> None:
        try:
            while letter := run.relay.mailbox.receive():
                run.silent_s = 0
                run.spec.store = run.spec.store or letter[0].body.decode(errors="replace")
        except ChannelError:
            # The store, in the same group, may still have to tell the other hosts.
            self._loop.on_readable(run.relay.mailbox.fd, None)
            self._loop.after(_LAST_WORDS_S, lambda: self._kill(run))

    def _kill(self, run: _Run) -> None:
        if not run.killed:
            run.killed = True
            _signal_group(run.group, signal.SIGKILL)
            self._loop.on_readable(run.relay.mailbox.fd, None)
            run.relay.mailbox.close()
            self._settle()

    def _reaped(self, pid: int, code: int) -> None:
        self._settle()

    def _settle(self) -> None:
        """Slots are free, and a `Stop` is answered, only once the processes have really gone."""
        for lease in list(self._leases.values()):
            if lease.run and lease.run.killed and not _signal_group(lease.run.group, 0):
                lease.run = None
                if lease.asked != lease.carried_out:
                    self._answer(lease)
            if not lease.run and not lease.connection.open:
                del self._leases[lease.name]
        if self._quitting and not any(lease.run for lease in self._leases.values()):
            self._loop.stop()

    def _patrol(self) -> None:
        self._quitting |= bool(self._owner) and os.getppid() != self._parent
        for lease in list(self._leases.values()):
            lease.silent_s += PING_S
            if run := lease.run:
                run.silent_s += PING_S
                if run.silent_s > LINK_SILENCE_S + 4 * PING_S:
                    self._kill(run)
                # Unasked and dated, so that a relay's own pause neither adds to this agent's nor hides it.
                with contextlib.suppress(ChannelError):
                    run.relay.mailbox.offer(Hello("alive", body=str(now_s()).encode()))
            if self._quitting:
                self._end_lease(lease)
            elif not lease.run and lease.silent_s > LAPSE_S:
                self._counts["lapsed_leases"] += bool(lease.slots)
                self._end_lease(lease)
        self._settle()


def _signal_group(group: int, number: int) -> bool:
    try:
        os.killpg(group, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def main() -> None:
    """Arguments: a listening descriptor, the slots, an owner's mailbox and an HTTP listener. -1 is none."""
    listener, slots, owner, http = map(int, sys.argv[1:])
    del sys.argv[1:]
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    # Workers make and drop arrays of the same few sizes. Keeping that memory saves faulting it in again.
    libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 64 << 20)
    mailbox = Mailbox(socket.socket(fileno=owner)) if owner >= 0 else None
    port, metrics = socket.socket(fileno=listener), socket.socket(fileno=http) if http >= 0 else None
    agent = Agent(port, slots, load_secret(), mailbox)
    if metrics:
        agent.serve_http(metrics)
    # Once here, instead of in every worker that meets bfloat16 and every relay that looks up an address.
    for module in ("ml_dtypes", "encodings.idna"):
        importlib.import_module(module)
    if not mailbox:
        # An agent that stays may outlive an upgrade of the files, so its workers must find them loaded.
        package = importlib.import_module("oarlock")
        for name in package.__all__:
            getattr(package, name)
    tls.fork_tunnels(fork)
    importlib.invalidate_caches()  # Workers call it, and on newer Pythons the first call imports a lot.
    gc.freeze()
    if not mailbox:
        announce(f"agent with {slots} slots", port)
        if metrics:
            announce("metrics", metrics)
    agent.run()
    os._exit(0)
