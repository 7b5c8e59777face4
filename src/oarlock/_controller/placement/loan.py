"""The slots of a running session, which a second one is to share."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from oarlock._controller.placement.reservation import ANSWER_S, Reservation, ask_all
from oarlock._io.byte_stream import deadline
from oarlock._os.thread_pool import Pool
from oarlock._protocol.agent import Share
from oarlock._protocol.spec import Node
from oarlock.errors import FleetFull, ResourceExhausted


@dataclass(frozen=True)
class Loan:
    slots: Mapping[Node, Reservation]
    leaving: Collection[str] = ()
    """The ranks of these hosts get slots of their own, elsewhere."""
    replaces_one: bool = False
    """The session's shadow is about to leave it the memory."""

    def take(self, name: str, owned: list[Reservation]) -> dict[Node, Reservation]:
        """Returns the new reservations. Each is in `owned` from the moment that it is open."""

        def reserve(lender: Reservation) -> Reservation:
            owned.append(new := Reservation(lender.connector, deadline(ANSWER_S, "its answer"), name))
            return new

        staying = {node: each for node, each in self.slots.items() if node.host not in self.leaving}
        with Pool(32, "oarlock-probe") as pool:
            held = dict(zip(staying, pool.map(reserve, staying.values()), strict=True))
        ask_all(
            (held[node], Share(each.name, node.count, self.replaces_one)) for node, each in staying.items()
        )
        for node, each in held.items():
            if each.shortage:
                raise ResourceExhausted(f"{node.host} {each.shortage}")
            if each.slots != node.count:
                why = each.problem or "does not answer, or no longer has them"
                raise FleetFull(f"a second session needs the first one's slots on {node.host}, which {why}")
        return held
