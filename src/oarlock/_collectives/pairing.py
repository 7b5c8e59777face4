"""Notices when a failed command may have shifted one worker's values onto another's wrong `recv`. No I/O.

Values pair with receives by their order alone. So a command that raises before a `send` or a `recv` shifts
all later ones, and whether it would have made that call cannot be known. Each value therefore carries its
command's number, and the sender's failures since its last one. The first value after a failure at either end
is delivered only if something speaks for it: its tag, what the link has done so far, or the program's having
had the error.
"""

from __future__ import annotations

import threading
from collections import deque
from typing import NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace

from oarlock._collectives.reach import running_marks
from oarlock._health.failed_commands import KEPT_FAILURES, FailedCommand
from oarlock._health.stream_health import StreamHealth

Label: TypeAlias = tuple[str, int]
"""A scope and a tag."""
_NUMBER_BYTES, _RECENT_VALUES = 8, 1024
_FAILURES = msgspec.msgpack.Decoder(list[FailedCommand])


class _Started(threading.local):
    command = 0
    """The one that started this thread, or submitted the job that it runs."""


started = _Started()


def calling_command(health: StreamHealth) -> int:
    """The command that the caller is part of, or zero."""
    return health.command if health.is_command_thread() else started.command


class Posting(NamedTuple):
    """A `recv`, as it began."""

    command: int
    failures: list[FailedCommand]


class _End:
    """How many values the commands at one end of a link have moved."""

    __slots__ = ("command", "count", "first_labels", "usual")

    def __init__(self) -> None:
        self.command = self.count = 0
        """Of the latest."""
        self.usual = 0
        """The most of any earlier one."""
        self.first_labels: deque[Label] = deque(maxlen=_RECENT_VALUES)
        """Of each recent command. A shift begins at a command's first value, however many follow it."""

    def add(self, command: int, label: Label) -> None:
        if command == self.command:
            self.count += 1
        else:
            self.command, self.count, self.usual = command, 1, max(self.usual, self.count)
            self.first_labels.append(label)

    def is_complete(self, command: int) -> bool:
        return command == self.command and 0 < self.usual <= self.count


class Pairing:
    """For the values to and from one peer. Those that belong to no command are not judged."""

    def __init__(self, health: StreamHealth, peer: int) -> None:
        self._health, self._peer = health, peer
        self._sent_in = self._posted_in = 0
        self._sender, self._taker = _End(), _End()
        """Of the values that have been received."""
        self._recent: deque[tuple[Label, int, int]] = deque(maxlen=_RECENT_VALUES)
        """With the commands that sent and took each."""
        self._highest_tag = 0
        self._has_lagged = False
        """Whether one end has ever gone on to its next command before the other had begun on the last."""
        self._has_batches = False
        """Whether one command's values have ever gone to, or come from, several commands."""
        self._doubt: FailedCommand | None = None
        """A failure after which the program sent again to a `recv` that was still waiting."""

    def origin(self) -> bytes:
        """What goes with the value that the caller is about to send."""
        if not (command := self._command_after(self._sent_in)):
            return b""
        failures, self._sent_in = self._failures_between(self._sent_in, command), command
        return command.to_bytes(_NUMBER_BYTES) + (msgspec.msgpack.encode(failures) if failures else b"")

    def posting(self) -> Posting | None:
        """What goes with the `recv` that the caller is about to begin."""
        if not (command := self._command_after(self._posted_in)):
            return None
        failures, self._posted_in = self._failures_between(self._posted_in, command), command
        return Posting(command, failures)

    def _command_after(self, earlier: int) -> int:
        """A thread that has outlived its command may go on for ever, so only its first value counts."""
        command = calling_command(self._health)
        return command if command > earlier or command == self._health.command else 0

    def _failures_between(self, earlier: int, command: int) -> list[FailedCommand]:
        """As of `command`. Each one's `others` is cut down to the peer, if that has been given work since.

        A function that is moving a value now could have moved one then, whatever a search made of it. Any
        function may be, if the caller's stack does not lead back to the command's.
        """
        health = self._health
        if earlier == command or not (failures := health.failed.since(earlier)):
            return []
        peer, targets = {self._peer}, health.targets
        works_now = command == health.command and (targets is None or self._peer in targets)
        running = running_marks() if health.is_command_thread() else None
        return [
            replace(
                each,
                unseen_in=each.unseen_in * (running is not None and each.unseen_in not in running),
                told_at=each.told_at * (each.told_at < command),
                raised_at=each.raised_at * (each.raised_at < command),
                others=peer if works_now else each.others & peer,
            )
            for each in failures
            if each.command < command
        ]

    def find_shift(self, origin: bytes, posting: Posting | None, label: Label) -> str | None:
        """Says why a value that has just met its `recv` may be meant for another."""
        if not origin or not posting:
            return None
        sender, taker, shift = self._sender, self._taker, None
        sent_in, (taken_in, ours) = int.from_bytes(origin[:_NUMBER_BYTES]), posting
        theirs = _FAILURES.decode(origin[_NUMBER_BYTES:]) if len(origin) > _NUMBER_BYTES else []
        doubt, self._doubt = self._doubt, None
        if sent_in != sender.command and taken_in != taker.command:
            self._has_lagged |= sent_in <= taker.command or taken_in <= sender.command
        elif sent_in != sender.command or taken_in != taker.command:
            self._has_batches = True
        if (theirs or ours or doubt) and not self._is_settled_by(label, max(len(theirs), len(ours))):
            if self._takes_usual_turn(sent_in, taken_in):
                before, is_first_tag = min(sent_in, taken_in), label[1] != 0 and not self._recent
                theirs, ours = (_without_unrelated(each, before, is_first_tag) for each in (theirs, ours))
            shift = self._judge(sent_in, taken_in, theirs, ours, doubt)
        sender.add(sent_in, label)
        taker.add(taken_in, label)
        if label[1] > self._highest_tag:
            self._highest_tag = label[1]
        self._recent.append((label, sent_in, taken_in))
        return shift

    def _is_settled_by(self, label: Label, failures: int) -> bool:
        """A new tag names its value only in a program whose last tag was one command's at each end."""
        if not (recent := list(self._recent)):
            return False
        if label in self._sender.first_labels or label in self._taker.first_labels:
            return False
        if failures >= KEPT_FAILURES and label[1] <= self._highest_tag:
            return False  # They may have skipped a round of more tags than are remembered.
        last = recent[-1]
        return not any(each[0] == label or (each[0] == last[0] and each != last) for each in recent)

    def _takes_usual_turn(self, sent_in: int, taken_in: int) -> bool:
        if self._has_lagged or self._has_batches:
            return False
        return not self._recent or _order(sent_in, taken_in) == _order(
            self._sender.command, self._taker.command
        )

    def _judge(
        self,
        sent_in: int,
        taken_in: int,
        theirs: list[FailedCommand],
        ours: list[FailedCommand],
        doubt: FailedCommand | None,
    ) -> str | None:
        sender, taker, rank = self._sender, self._taker, self._health.rank
        is_level = bool(self._recent) and not self._has_lagged and not self._has_batches
        if is_level and sent_in == taken_in and sender.command == taker.command:
            return None
        if doubt and taker.command < taken_in < sent_in != sender.command:
            return self._explain(doubt, self._peer, sent_in, taken_in)
        if not self._has_lagged:
            theirs, ours = _without_shared(theirs, ours, min(sent_in, taken_in))
        for each in theirs:
            if sender.is_complete(each.command) and not taker.is_complete(taken_in):
                continue
            if _may_have_skipped_send(each, sent_in, taken_in, is_level):
                return self._explain(each, self._peer, sent_in, taken_in)
            if taken_in < each.raised_at and sender.command <= taker.command:
                self._doubt = each
        for each in ours:
            if taker.is_complete(each.command) and not sender.is_complete(sent_in):
                continue
            if _may_have_skipped_recv(each, sent_in, is_level):
                return self._explain(each, rank, sent_in, taken_in)
        return None

    def _explain(self, failure: FailedCommand, rank: int, sent_in: int, taken_in: int) -> str:
        return (
            f"cannot tell whether the value that rank {self._peer} sent in command {sent_in} is meant for "
            f"its recv in command {taken_in}, because command {failure.command} failed on rank {rank}, "
            f"perhaps before a {'send' if rank == self._peer else 'recv'}. To go on after such a failure, "
            "give each value its own tag, such as its step, or get the error before issuing more"
        )


def _order(sent_in: int, taken_in: int) -> int:
    return (sent_in > taken_in) - (sent_in < taken_in)


def _without_unrelated(failures: list[FailedCommand], before: int, is_first_tag: bool) -> list[FailedCommand]:
    """For ends that take turns in their usual order, where a shift would leave one of them an extra turn."""
    if len(failures) >= KEPT_FAILURES:
        return failures
    return [
        f
        for f in failures
        if not f.unseen_in or (f.lacked_input and not is_first_tag) or (f.command >= before and f.others)
    ]


def _without_shared(
    theirs: list[FailedCommand], ours: list[FailedCommand], before: int
) -> tuple[list[FailedCommand], list[FailedCommand]]:
    """A command that failed at both ends, with no value under way, leaves them level."""
    if max(len(theirs), len(ours)) >= KEPT_FAILURES:
        return theirs, ours  # An older one may have been forgotten, and these must stand in for it.

    shared = {f.command for f in theirs if f.command < before} & {f.command for f in ours}
    return [f for f in theirs if f.command not in shared], [f for f in ours if f.command not in shared]


def _may_have_skipped_send(failure: FailedCommand, sent_in: int, taken_in: int, is_level: bool) -> bool:
    """A program that has had the error may send again, even to a `recv` that has been waiting since.

    `on_error` may have done no more than log it.
    """
    if failure.raised_at:
        return taken_in <= failure.command and bool(failure.others)
    return not (failure.told_at and is_level and sent_in <= taken_in)


def _may_have_skipped_recv(failure: FailedCommand, sent_in: int, is_level: bool) -> bool:
    """A program that has had the error may receive again, before it gives the sender more work."""
    if not (told_at := failure.raised_at or (is_level and failure.told_at)):
        return True
    return sent_in < told_at and bool(failure.others)
