"""How the agent starts a generation: it prepares a template, and then has that fork a relay.

After a failure to start a process, the host offers no slots until a trial fork has worked.
"""

from __future__ import annotations

import contextlib
from collections import Counter
from functools import partial

from oarlock._host.containment import new_mark
from oarlock._host.event_log import EventLog
from oarlock._host.processes import fork
from oarlock._host.relay_handle import RelayHandle
from oarlock._host.relay_start import START_ERRORS, RelayOrder, refuse_launch
from oarlock._host.reservations import Reservation, Reservations
from oarlock._host.template_pool import Claim, TemplatePool
from oarlock._io import tls
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Admission, Answer, Hello
from oarlock._io.loop import Connection, Loop
from oarlock._os.limits import SPARE_DESCRIPTORS
from oarlock._os.reserves import check_descriptors
from oarlock._protocol.commands import LAUNCH
from oarlock._protocol.environment import ENVIRONMENT, Preparing
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import PING_S
from oarlock.errors import ChannelError

_RETRY_S = 1.0
_NOT_RESERVED: Admission = Answer(refusal="the controller has reserved no slots here for those workers"), None


class Launcher:
    def __init__(
        self,
        loop: Loop,
        slots: int,
        secret: bytes,
        interface: str,
        host_fds: dict[str, int],
        history: EventLog,
    ) -> None:
        self._loop, self._secret, self._interface = loop, secret, interface
        self._host_fds, self._history = host_fds, history
        self.templates = TemplatePool(loop, self.fail)
        self.reservations = Reservations(
            loop,
            slots,
            self.templates,
            lambda held, relay: history.ended(
                relay.spec, held.controller, relay.cause, relay.printed.last_output
            ),
        )
        self.counts: Counter[str] = Counter()

    def _vacant(self, name: str) -> Reservation | None:
        """The reservation of that name, if it has slots and nothing runs under it."""
        found = self.reservations.get(name)
        return found if found and found.connection.open and found.slots and not found.relay else None

    def admit_prepare(self, hello: Hello) -> Admission:
        name = hello.body.decode(errors="replace")
        return (Answer(), partial(self._prepare, name)) if self._vacant(name) else _NOT_RESERVED

    def _prepare(self, name: str, stream: ByteStream) -> None:
        is_asked = False

        def hear(frames: list[Frame]) -> None:
            nonlocal is_asked
            environment, is_asked = unpack(frames[-1][3], ENVIRONMENT), True
            if not (reservation := self._vacant(name)):
                raise ChannelError("the reservation has ended")
            self.reservations.release_template(reservation)
            reservation.claim = self.templates.claim(environment, answer)

        def answer(outcome: Preparing) -> None:
            if outcome.refusal:  # It may quote the session's variables, so only the controller sees it.
                self._history.note("refused a session whose interpreter does not work here")
            connection.post(pack(outcome))

        def show_life(seen_bytes: int = 0) -> None:
            """Not while the request is stalled, which the controller would then take for slow imports."""
            if not self._vacant(name):
                connection.close()
            elif connection.open and not connection.channel.unsent:
                if (received_bytes := connection.channel.received_bytes) > seen_bytes or is_asked:
                    connection.post(pack(Preparing()))
                self._loop.after(PING_S, partial(show_life, received_bytes))

        connection = Connection(self._loop, Channel(stream), hear, lambda _: None)
        self._loop.after(PING_S, show_life)

    def admit_launch(self, hello: Hello) -> Admission:
        launch = unpack(hello.body, LAUNCH)
        reservation = self._vacant(launch.reservation)
        node = next((node for node in launch.spec.nodes if node.first == hello.rank), None)
        if not (reservation and node and 0 < node.count <= reservation.slots):
            return _NOT_RESERVED
        if node.first < 0 or not node.ranks.stop <= launch.spec.size < 1 << 31:
            return Answer(refusal="those workers are not in their generation"), None
        if not (reservation.claim and reservation.claim.is_ready and reservation.claim.template):
            return Answer(refusal="it has no template for those workers"), None
        return Answer(hello.generation, passed_on=True), partial(self._launch, reservation, launch.spec, node)

    def _launch(self, reservation: Reservation, spec: Spec, node: Node, link: ByteStream) -> None:
        assert reservation.claim
        claim, mark, shared = reservation.claim, new_mark(spec.family or spec.generation), self._host_fds
        order = RelayOrder(
            spec, node, claim.environment, self._secret, self._interface, mark, list(shared), tls.good_pair()
        )
        try:
            with contextlib.ExitStack() as undo:
                ours, theirs = FdSocket.pair()
                undo.callback(ours.close)
                with contextlib.closing(theirs):
                    self.templates.launch(claim, order, [theirs.fd, *shared.values(), *link.fds], link.key)
                undo.pop_all()
        except (ChannelError, *START_ERRORS) as error:
            self.fail(refuse_launch(link, error, "the agent", self._loop))
            return self.reservations.end(reservation)
        link.close()
        self.counts["launches"] += 1
        self._history.started(spec, node, reservation.controller)
        reservation.relay = RelayHandle(
            self._loop,
            order,
            ours,
            self.reservations.settle,
            partial(self._lose_template, claim),
        )

    def _lose_template(self, claim: Claim, reason: str) -> None:
        self.templates.distrust(claim)
        self.fail(reason)

    def fail(self, reason: str) -> None:
        self.counts["launch_failures"] += 1
        self.suspend(reason)

    def suspend(self, reason: str) -> None:
        """Offers no slots until a trial has worked."""
        if not self.reservations.problem:
            self._history.log(f"cannot start processes: {reason}")
            self.reservations.problem = f"cannot start processes: {reason}"
            self._loop.after(_RETRY_S, self._try_forking)

    def _try_forking(self) -> None:
        try:
            check_descriptors(SPARE_DESCRIPTORS)
            self.templates.check_file_size()
            fork("oarlock-trial", [], lambda: None)
            self.reservations.problem = ""
        except START_ERRORS:
            self._loop.after(_RETRY_S, self._try_forking)

    def reaped(self, pid: int, code: int) -> None:
        self.templates.reaped(pid, code)
        for reservation in self.reservations:
            if reservation.relay and reservation.relay.pid == pid:
                reservation.relay.reaped(code)
        self.reservations.settle()
