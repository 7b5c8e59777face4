"""Notices when a failed command may have shifted one worker's values onto another's wrong `recv`. No I/O.

Values pair with receives by their order alone. So a command that raises before its `send`, or its `recv`,
shifts all later ones. Whether it would have made that call cannot be known, but the order of commands shows
whether the program could have allowed for the failure. Each value therefore carries its command's number, and
the sender's failures since its last one. A tag that no recent value had settles the matter itself.
"""

from __future__ import annotations

from collections import deque

import msgspec
from msgspec.structs import replace

from oarlock._health.failed_commands import KEPT_FAILURES, FailedCommand
from oarlock._health.stream_health import StreamHealth

_NUMBER_BYTES, _RECENT_TAGS = 8, 1024
_FAILURES = msgspec.msgpack.Decoder(list[FailedCommand])


class Pairing:
    """For the values to and from one peer. Other threads' values belong to no command, and are not judged."""

    def __init__(self, health: StreamHealth, peer: int) -> None:
        self._health, self._peer = health, peer
        self._sent_in = 0
        self._last = 0, 0
        """Of the last value received: the command that sent it, and the one that took it."""
        self._tags = deque([0], maxlen=_RECENT_TAGS)
        self._doubt: FailedCommand | None = None
        """A failure after which the program sent again to a `recv` that was still waiting."""

    def origin(self) -> bytes:
        """What goes with the value that the caller is about to send."""
        health = self._health
        if not health.is_command_thread():
            return b""
        failures, self._sent_in = self._failures_since(self._sent_in), health.command
        return health.command.to_bytes(_NUMBER_BYTES) + (
            msgspec.msgpack.encode(failures) if failures else b""
        )

    def _failures_since(self, command: int) -> list[FailedCommand]:
        """Each one's `others` is cut down to the peer, if that has been given work since."""
        if not (failures := (health := self._health).failed.since(command)):
            return failures
        peer = {self._peer}
        works_now = health.targets is None or self._peer in health.targets
        return [replace(f, others=peer if works_now else f.others & peer) for f in failures]

    def find_shift(self, origin: bytes, tag: int) -> str | None:
        """Says why the value that the caller has just received may be meant for another `recv`."""
        health = self._health
        if not origin or not health.is_command_thread():
            return None
        sent_in, doubt, self._doubt = int.from_bytes(origin[:_NUMBER_BYTES]), self._doubt, None
        theirs = _FAILURES.decode(origin[_NUMBER_BYTES:]) if len(origin) > _NUMBER_BYTES else []
        ours, shift = self._failures_since(self._last[1]), None
        if (theirs or ours or doubt) and tag in self._tags:
            shift = self._judge(sent_in, *_without_shared(theirs, ours, min(sent_in, health.command)), doubt)
        self._last = sent_in, health.command
        self._tags.append(tag)
        return shift

    def _judge(
        self,
        sent_in: int,
        theirs: list[FailedCommand],
        ours: list[FailedCommand],
        doubt: FailedCommand | None,
    ) -> str | None:
        health, taken_in, (sent_before, taken_before) = self._health, self._health.command, self._last
        if sent_in == taken_in and sent_before == taken_before:
            return None
        if doubt and taken_before < taken_in < sent_in != sent_before:
            return self._explain(doubt, self._peer, sent_in)
        for each in theirs:
            # One that had sent a value can have skipped another only if the same command still wants more.
            if each.command > sent_before or taken_in == taken_before:
                if _may_have_skipped_send(each, sent_in, taken_in):
                    return self._explain(each, self._peer, sent_in)
                if taken_in < each.raised_at and sent_before <= taken_before:
                    self._doubt = each
        for each in ours:
            if (each.command > taken_before or sent_in == sent_before) and _may_have_skipped_recv(
                each, sent_in
            ):
                return self._explain(each, health.rank, sent_in)
        return None

    def _explain(self, failure: FailedCommand, rank: int, sent_in: int) -> str:
        return (
            f"cannot tell whether the value that rank {self._peer} sent in command {sent_in} is meant for "
            f"its recv in command {self._health.command}, because command {failure.command} failed on "
            f"rank {rank}, perhaps before its {'send' if rank == self._peer else 'recv'}. To go on after "
            "such a failure, give each value its own tag, such as its step"
        )


def _without_shared(
    theirs: list[FailedCommand], ours: list[FailedCommand], before: int
) -> tuple[list[FailedCommand], list[FailedCommand]]:
    """A step that failed at both ends, with no value under way, leaves them level."""
    if KEPT_FAILURES in (len(theirs), len(ours)):
        return theirs, ours  # An older one may have been forgotten, and these must stand in for it.

    def unmatched(failures: list[FailedCommand], others: list[FailedCommand]) -> list[FailedCommand]:
        earlier = [each for each in others if each.command < before]
        commands, roots = {each.command for each in earlier}, {each.root for each in earlier}
        return [f for f in failures if f.command >= before or not (f.command in commands or f.root in roots)]

    return unmatched(theirs, ours), unmatched(ours, theirs)


def _may_have_skipped_send(failure: FailedCommand, sent_in: int, taken_in: int) -> bool:
    """A program that has had the error may send again, even to a `recv` that has been waiting since."""
    if failure.raised_at:
        return taken_in <= failure.command and bool(failure.others)
    return not failure.is_reported or taken_in < sent_in


def _may_have_skipped_recv(failure: FailedCommand, sent_in: int) -> bool:
    """A program that has had the error may receive again, before it gives the sender more work."""
    return not failure.is_reported or (sent_in <= failure.command and bool(failure.others))
