"""The command that `recover` gives every worker of a stream.

Each puts a marker down its links, and reads up to the others' markers. Then all know what has failed and what
was never delivered, and reach one verdict. They meet in the store and not in a collective, which an unseen
error would refuse, and which would call a worker stuck that is only in a long command.
"""

from __future__ import annotations

import contextlib
from array import array
from collections.abc import Iterable

from oarlock._collectives.context import Context, current
from oarlock._collectives.revocation import Doubts
from oarlock._protocol.timing import PING_S

_KEY_NAMES = "numbers", "count", "complete"
_old_keys: dict[int, list[str]] = {}
"""By stream, those of its last meeting."""


def revoke() -> None:
    """Follows a step that may be half issued."""
    current().p2p.revoke()


def recover(doubts: Doubts, of_ended: Doubts) -> int:
    """Returns zero, or a command among `doubts` whose step may be half issued. Then nothing is discarded.

    Nobody can end the doubt about one among `of_ended`, so that only limits whose messages are allowed.
    """
    context = current()
    health, p2p = context.health, context.p2p
    links = _share(context, [peer * health.size + health.rank for peer in p2p.send_markers()])
    senders = [each % health.size for each in links if each // health.size == health.rank]
    found = list(_share(context, p2p.drain(senders, [doubts, of_ended])))
    unsettled, orphan = max(found[::2]), max(found[1::2])
    p2p.end_recovery(not unsettled, orphan)
    return unsettled


def _share(context: Context, own: Iterable[int]) -> Iterable[int]:
    """Waits for every worker, and returns all their numbers."""
    health, store = context.health, context.store
    old = _old_keys.get(health.stream, [])
    turn = int(old[0].rpartition("/")[2]) + 1 if old else 0
    keys = _old_keys[health.stream] = [
        f"oarlock.recover/{health.stream}/{name}/{turn}" for name in _KEY_NAMES
    ]
    numbers, count, complete = keys
    store.append(numbers, array("q", own).tobytes())
    if store.add(count, 1) == health.size:
        store.set(complete, b"")
        for key in old:
            store.delete(key)
    while True:
        with contextlib.suppress(TimeoutError):
            store.wait([complete], PING_S)
            return array("q", store.get(numbers))
        health.moved()  # Those that are still in earlier commands have timeouts of their own.
