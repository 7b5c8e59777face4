"""What the thread that runs commands does to a stream's messages after a failure, and in `recover`."""

from __future__ import annotations

import math
from collections.abc import Sequence

from oarlock._collectives.matching import Transfer
from oarlock._collectives.p2p import NOTICE_SCOPE, PointToPoint


class RevocablePointToPoint(PointToPoint):
    _is_cut_short = False
    """Whether a stage has raised here, outside any step, since the last `recover`."""

    def revoke(self, command: int) -> None:
        """It has failed, and no earlier call is to come. The next may reuse the arrays of its transfers."""
        with self._matching.lock:
            is_stage = self._health.targets and not self._health.step
            self._is_cut_short |= (
                bool(is_stage) and self._revocation.failed_in != command
            )  # Or it was refused.
            self._revocation.fail(command)
            self._ended_in = max(self._ended_in, command)
            self._matching.drop_stale(self._next_command())
            self._matching.refuse_hopeless()
        self._tender.wake()
        self.take_memory_back()

    def take_memory_back(self) -> None:
        """After `revoke`. Leaves no send reading the program's arrays, and no receive filling them."""
        for peer in list(self._peers.values()):
            try:
                for send in list(peer.sends):
                    send.give_back()
            except MemoryError as error:
                peer.writer.break_off(error)
        for receive in filter(None, [peer.filling for peer in list(self._peers.values())]):
            self._wait(receive, math.inf)

    def send_markers(self) -> list[int]:
        """Begins a `recover`. Returns the ranks that must read up to this worker's marker."""
        with self._matching.lock:
            self._revocation.marker, self._revocation.is_recovering = self._health.command, True
            self._matching.refuse_hopeless()
        self._tender.wake()
        return list(self._partners.listeners)

    def drain(self, senders: Sequence[int]) -> list[int]:
        """Reads up to their markers. Returns the tags of the bare requests that have lost a part here.

        If one may have shown no tag, the complement of this rank stands for it.
        """
        revocation, markers = self._revocation, []
        with self._matching.lock:
            for rank in senders:
                if revocation.heard[rank].marker < revocation.marker:
                    markers.append(marker := Transfer(False, (rank,), NOTICE_SCOPE, 0, "array", None))
                    self._link(rank).marker = marker
        for marker in markers:
            self._wait(marker, math.inf)
        with self._matching.lock:
            for message in self._matching.unexpected:
                if message.stamp[0] <= revocation.marker:
                    self._matching.note_broken(message)
            return [*{*revocation.broken_tags.copy()}, *[~self._health.rank] * self._is_cut_short]

    def end_recovery(self, lost_tags: set[int]) -> None:
        revocation, unexpected = self._revocation, self._matching.unexpected
        with self._matching.lock:
            revocation.is_recovering, revocation.recovered_in = False, revocation.marker
            revocation.forget_failures()
            revocation.lose(each for each in lost_tags if each >= 0)
            self._health.cut_short |= {~each for each in lost_tags if each < 0}
            self._is_cut_short = False
            for rank in self._health.cut_short.intersection(self._peers):
                self._peers[rank].may_be_cut_short = True
            self._health.ledger.recovered_in = self._first_key + revocation.marker
            unexpected[:] = [each for each in unexpected if each.stamp[0] > revocation.marker]

    def recover_alone(self, up_to: int) -> None:
        """No worker had a message up to that command. If this one has had one since, its failures stay."""
        revocation, partners = self._revocation, self._partners
        with self._matching.lock:
            self._health.ledger.recovered_in = max(self._health.ledger.recovered_in, self._first_key + up_to)
            if revocation.failed_in <= up_to and not (
                self._is_used or partners.listeners or partners.senders
            ):
                revocation.forget_failures()
