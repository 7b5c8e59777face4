"""The host agent: owns this host's slots, leases them, and forks a relay for each generation.

Every connection to the host arrives at the agent's one port, and is handed on once it has authenticated.
A generation's processes share a process group, which the agent kills when the lease or the relay ends.
The agent keeps nothing on disk, so one that restarts revives nothing.
"""

from __future__ import annotations

import contextlib
import gc
import os
import resource
import secrets
import signal
import socket
import sys
from collections.abc import Callable
from dataclasses import dataclass

from oarlock.errors import ChannelError
from oarlock.host.forks import Forwarder, adopt_orphans, fork, libc, on_child_exit
from oarlock.host.relay import Relay
from oarlock.host.shelf import Shelf
from oarlock.membership.commands import LAUNCH
from oarlock.membership.leases import TO_AGENT, Held, Take
from oarlock.membership.messages import Part, Spec
from oarlock.membership.timing import LINK_SILENCE_S, PING_S, now_s
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, pack, unpack
from oarlock.wire.handshake import Admission, Answer, Gate, Hello
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.secret import load_secret
from oarlock.wire.streams import Stream

IDLE_LEASE_S = 60
"""A lease on which nothing has run for this long ends, because its controller may be frozen or cut off."""
_LAST_WORDS_S = 0.2
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


@dataclass
class _Run:
    """One part of one generation."""

    spec: Spec
    part: Part
    group: int
    relay: Forwarder
    heard_at: float
    killed: bool = False


@dataclass(eq=False)
class _Lease:
    name: str
    connection: Connection
    idle_since: float
    slots: int = 0
    run: _Run | None = None
    owes_answer: bool = False


class Agent:
    def __init__(self, listener: socket.socket, slots: int, secret: bytes, owner: Mailbox | None) -> None:
        self._listener, self._slots, self._secret, self._owner = listener, slots, secret, owner
        self._loop, self._parent = Loop(), os.getppid()
        self._leases: dict[str, _Lease] = {}
        self._quitting = False
        self._shelf = Shelf(self._loop)

    def run(self) -> None:
        adopt_orphans()
        on_child_exit(self._loop, self._reaped)
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: setattr(self, "_quitting", True))
        Gate(self._loop, self._listener, self._secret, self._admit)
        if self._owner:
            self._loop.on_readable(self._owner.fd, self._read_owner)
        self._loop.every(PING_S, self._patrol)
        self._loop.run()

    def _read_owner(self) -> None:
        assert self._owner
        try:
            letter = self._owner.receive()
        except ChannelError:
            self._loop.on_readable(self._owner.fd, None)
            self._quitting = True
            return self._patrol()
        if letter:
            (_, taker), stream = self._admit(letter[0]), Stream(letter[1])
            (taker or Stream.close)(stream)

    def _admit(self, hello: Hello) -> Admission:
        if self._quitting:
            return Answer(refusal="the agent is shutting down"), None
        if hello.route == "lease":
            return Answer(), self._open_lease
        if hello.route == "launch":
            return self._admit_launch(hello)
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

    def _open_lease(self, stream: Stream) -> None:
        def hear(frames: list[Frame]) -> None:
            for frame in frames:
                if isinstance(request := unpack(frame[3], TO_AGENT), Take):
                    free = self._slots - sum(each.slots for each in self._leases.values())
                    lease.slots += max(0, min(request.slots, free))
                elif lease.run:
                    self._kill(lease.run)
                lease.owes_answer = True
            self._settle()

        connection = Connection(self._loop, Channel(stream, 1 << 16), hear, lambda _: self._end_lease(lease))
        lease = _Lease(secrets.token_hex(16), connection, now_s())
        self._leases[lease.name] = lease

    def _end_lease(self, lease: _Lease) -> None:
        lease.connection.close()
        if run := lease.run:
            # The relay ends by itself when its controller goes, and first tells the workers why.
            self._loop.after(LINK_SILENCE_S if not self._quitting else 0, lambda: self._kill(run))
        self._settle()

    def _admit_launch(self, hello: Hello) -> Admission:
        launch = unpack(hello.body, LAUNCH)
        lease = self._leases.get(launch.lease)
        part = next((part for part in launch.spec.parts if part.first == hello.rank), None)
        if not lease or not lease.connection.open or lease.run or not part or part.count > lease.slots:
            return Answer(refusal="the controller holds no lease here for those workers"), None
        return Answer(hello.generation), lambda stream: self._launch(lease, launch.spec, part, stream)

    def _launch(self, lease: _Lease, spec: Spec, part: Part, stream: Stream) -> None:
        interface = self._listener.getsockname()[0]
        ours, theirs = Mailbox.pair()

        def main() -> None:
            os.setpgid(0, 0)
            Relay(spec, part, self._secret, interface, stream, theirs, self._shelf.mailbox).run()

        with contextlib.closing(stream), contextlib.closing(theirs):
            try:
                group = fork("oarlock-relay", [*stream.fds, theirs.fd, self._shelf.mailbox.fd], main)
            except OSError as error:
                print(f"oarlock agent: cannot start a relay: {error}", file=sys.stderr)
                return ours.close()
        with contextlib.suppress(OSError):
            os.setpgid(group, group)
        run = lease.run = _Run(spec, part, group, Forwarder(self._loop, ours), now_s())
        self._loop.on_readable(ours.fd, lambda: self._hear_relay(run))

    def _hear_relay(self, run: _Run) -> None:
        try:
            while run.relay.mailbox.receive():
                run.heard_at = now_s()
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
                lease.run, lease.idle_since = None, now_s()
            if lease.run and (lease.run.killed or not lease.connection.open):
                continue
            if not lease.connection.open:
                self._leases.pop(lease.name, None)
            elif lease.owes_answer:
                lease.owes_answer = False
                lease.connection.post(pack(Held(lease.name, lease.slots)))
        if self._quitting and not self._leases:
            self._loop.stop()

    def _patrol(self) -> None:
        self._quitting |= bool(self._owner) and os.getppid() != self._parent
        now = now_s()
        for lease in list(self._leases.values()):
            if lease.run and now - lease.run.heard_at > LINK_SILENCE_S + 4 * PING_S:
                self._kill(lease.run)
            if self._quitting or (not lease.run and now - lease.idle_since > IDLE_LEASE_S):
                self._end_lease(lease)
        self._settle()


def _signal_group(group: int, number: int) -> bool:
    try:
        os.killpg(group, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def main() -> None:
    """Arguments: a listening descriptor, the slots, and the mailbox of an owner to die with, if any."""
    listener, slots, *owner = map(int, sys.argv[1:])
    del sys.argv[1:]
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    # Workers make and drop arrays of the same few sizes. Keeping that memory saves faulting it in again.
    libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 64 << 20)
    gc.freeze()
    mailbox = Mailbox(socket.socket(fileno=owner[0])) if owner else None
    Agent(socket.socket(fileno=listener), slots, load_secret(), mailbox).run()
    os._exit(0)
