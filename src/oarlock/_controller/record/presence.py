"""Keeps `oarlock release` away from a record for as long as a program has it open.

Sessions show that to their hosts, and kept updates to the holders of their values. This stands in for
whichever of those the program lacks.
"""

from __future__ import annotations

import contextlib
import logging
from typing import Any

from oarlock._controller.record.book import Book
from oarlock._controller.record.calls import saves_of
from oarlock._controller.record.notes import Notes
from oarlock._controller.record.serving import Serving
from oarlock._controller.saved.client import holds_client
from oarlock._controller.supervision.builder import Builder
from oarlock._controller.supervision.roster import Roster
from oarlock._io.secret import load_secret
from oarlock._protocol.holds import Renew
from oarlock._protocol.records import claim_of
from oarlock.errors import OarlockError

_GAP_S = 2.0
_log = logging.getLogger("oarlock")


class Presence:
    """It runs on the holds client's thread, so a store that is out of reach does not silence it."""

    def __init__(
        self, book: Book, notes: Notes, serving: Serving, roster: Roster[Any], builder: Builder[Any]
    ) -> None:
        self._book, self._notes, self._serving = book, notes, serving
        self._roster, self._builder = roster, builder
        holds_client().soon(self._repeat)

    def glance(self) -> None:
        """Blocks. Follows the record until the supervisor is used, which reports any trouble with it."""
        with contextlib.suppress(OarlockError):
            if self._book.latest.serial != self._book.read().serial:
                holds_client().soon(self._show)

    def _repeat(self) -> None:
        if not self._builder.is_closed:
            holds_client().loop.after(_GAP_S, self._repeat)
            self._show()

    def _show(self) -> None:
        record = self._book.latest
        try:
            if not (self._roster.serving or self._builder.is_local):
                self._notes.repeat(record)
            # Renewing the claim of an update that has since been replaced would keep its values for good.
            for entry in self._serving.missing(record) if self._book.is_fresh(record.serial) else ():
                for saved in saves_of(entry):
                    saved._search(
                        Renew(saved._terms.id, claim_of(record.name, entry.id)), load_secret(), bool
                    )
        except Exception as error:  # Setting a session up meets the same, and raises it.
            _log.debug("cannot show hosts that the record of %r is open: %s", record.name, error)
