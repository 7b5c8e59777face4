"""Starts a worker in a freshly forked process, and runs it until its generation ends."""

from __future__ import annotations

import contextlib
import faulthandler
import importlib
import os
import select
import signal
import sys
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from oarlock import _native
from oarlock.collectives import api
from oarlock.collectives.arena import Arena
from oarlock.collectives.links import Links
from oarlock.collectives.meeting import in_collective
from oarlock.errors import ChannelError, SessionEnded
from oarlock.membership.board import BEAT_NS, JOINED, LEASE_NS, PYTHON_BEAT_S, WAITING, Board
from oarlock.membership.join import join
from oarlock.membership.messages import Member, Spec, Wait
from oarlock.membership.standing import Standing
from oarlock.membership.timing import ORPHAN_S, PING_S
from oarlock.store.client import Store
from oarlock.wire import tls
from oarlock.wire.channel import Channel
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import Stream
from oarlock.worker.lanes import Lanes
from oarlock.worker.replier import Replier
from oarlock.worker.runner import Runner

STACK_SIGNAL = signal.SIGRTMIN + 7


@dataclass
class Berth:
    """Everything that a worker inherits from its relay."""

    spec: Spec
    rank: int
    secret: bytes
    board: Board
    commands: Stream
    replies: Stream
    arena: int
    doorbell: int
    stacks: int
    """Where to write this process's Python stacks on `STACK_SIGNAL`."""
    notice: int
    """A connection on which the monitor sends its verdict, and nothing else."""
    inbox: Mailbox
    relay: Mailbox
    shelf: Mailbox
    neighbours: dict[int, Mailbox]
    on_joined: Callable[[], None]

    def fds(self) -> list[int]:
        mailboxes = (self.inbox, self.relay, self.shelf, *self.neighbours.values())
        return [
            *self.commands.fds,
            *self.replies.fds,
            self.arena,
            self.doorbell,
            self.stacks,
            self.notice,
            *(each.fd for each in mailboxes),
        ]


class _WorkerStore(Store):
    """A worker that waits for keys is waiting on the runtime. Only getting them counts as progress."""

    def __init__(self, standing: Standing, secret: bytes) -> None:
        spec = standing.spec
        same_host = spec.transport == "auto" and standing.rank in spec.parts[0].ranks
        super().__init__(
            spec.store, generation=spec.generation, secret=secret, watch=standing.check, same_host=same_host
        )
        self._standing = standing

    def wait(self, keys: Iterable[str], timeout_s: float) -> None:
        standing = self._standing
        if threading.current_thread() is not threading.main_thread() or not standing.is_original:
            return super().wait(keys, timeout_s)
        standing.stall(Wait(standing.command, "the store"))
        try:
            super().wait(keys, timeout_s)
            standing.moved()
        finally:
            standing.words[WAITING] = 0


def run_worker(berth: Berth) -> None:
    spec = berth.spec
    tls.stop_forking(will_dial=len(spec.parts) > 1 or spec.transport != "auto")
    standing = Standing(spec, berth.rank, berth.board, berth.relay, berth.notice)
    beat = standing.words[BEAT_NS:], berth.board.head[LEASE_NS:], int(PING_S * 1000), int(ORPHAN_S * 1e9)
    threading.Thread(target=_native.beat, args=beat, name="oarlock-heartbeat", daemon=True).start()
    _adopt_surroundings(spec)
    os.register_at_fork(after_in_child=lambda: in_collective.acquire(False))
    faulthandler.register(STACK_SIGNAL, berth.stacks, chain=False)
    links = Links(standing, berth.secret, berth.neighbours)
    lanes = Lanes(standing, links, berth.shelf)
    doorman = berth.inbox, standing, links, lanes
    threading.Thread(target=_answer_mail, args=doorman, name="oarlock-mail", daemon=True).start()
    with contextlib.suppress(SessionEnded):
        try:
            store = _WorkerStore(standing, berth.secret)
            api.context = api.Context(standing, store, links, Arena(berth.arena, standing))
            replier = Replier(standing, berth.replies, berth.doorbell)
            runner = Runner(standing, Channel(berth.commands), replier, lanes)
            # Last, since everybody leaves it at once, and whatever follows delays the first command.
            join(store, Member(berth.rank, berth.board.part.host, os.getpid()), spec.size)
            berth.on_joined()
            standing.words[JOINED] = 1
            runner.run()
        except ChannelError as error:
            standing.fail(f"lost its link with the controller: {error}")
        except SessionEnded as error:
            standing.check()
            standing.fail(f"could not join: {error.cause}")


def _adopt_surroundings(spec: Spec) -> None:
    """Makes imports and relative paths work as they do in the controller, where this host allows it."""
    with contextlib.suppress(OSError):
        os.chdir(spec.directory)
    sys.path[:] = dict.fromkeys([*filter(os.path.exists, spec.path), *sys.path])
    importlib.invalidate_caches()
    faulthandler.enable()


def _answer_mail(inbox: Mailbox, standing: Standing, links: Links, lanes: Lanes) -> None:
    poller = select.poll()
    poller.register(inbox.fd, select.POLLIN)
    poller.register(standing.notice, select.POLLIN)
    while True:
        standing.row.beat_in_python()
        ready = dict(poller.poll(PYTHON_BEAT_S * 1000))
        if standing.notice in ready:
            poller.unregister(standing.notice)
            standing.heed_notice()
        if inbox.fd in ready and (letter := inbox.receive()):
            hello, stream = letter[0], Stream(letter[1])
            try:
                if not stream.fds:
                    raise OSError("it has run out of file descriptors: raise its limit with ulimit -n")
                links.accept(hello, stream) if hello.route == "link" else lanes.accept(stream)
            except ValueError:
                stream.close()
            except Exception as error:
                with contextlib.suppress(SessionEnded):
                    standing.fail(f"could not accept a connection: {error}")
