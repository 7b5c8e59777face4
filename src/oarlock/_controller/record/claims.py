"""Keeps a recorded update's saved values. Hosts end such a claim only when they are told to."""

from __future__ import annotations

import math
from collections.abc import Iterable
from concurrent.futures import Future
from functools import partial

from oarlock._controller.saved.client import holds_client
from oarlock._controller.saved.handle import Claim, Saved
from oarlock._controller.saved.search import Search
from oarlock._controller.supervision.kept_updates import Update
from oarlock._io.secret import load_secret
from oarlock._protocol.holds import Release, Renew
from oarlock.errors import Refused, Unavailable


class RecordsClaim(Claim):
    """Every program that serves the record renews it, so that `oarlock release` leaves it alone."""

    @staticmethod
    def of(update: Update) -> RecordsClaim:
        assert isinstance(update.claim, RecordsClaim)
        return update.claim

    @property
    def saves(self) -> list[Saved]:
        return [*self._claimed]

    def secure(self, saves: Iterable[Saved]) -> None:
        """Blocks until their hosts have the claim. Raises unless each is whole, and on disk."""
        searches: list[Search] = []
        for saved in saves:
            self.add(saved, secret := self._claimed.get(saved) or load_secret())
            is_whole = saved._tell(Renew(saved._terms.id, self.id), secret, searches.append).result()
            if not is_whole:
                raise Unavailable(f"{saved!r} has expired, been released or been lost: save it again")
            if not searches[-1].is_durable:
                raise Refused(
                    f"a record can keep only durable saves, and {saved!r} is only in memory: save it from a "
                    "session with hosts, and without durable=False"
                )

    def stay_in_touch(self, saved: Saved, search: Search) -> None:
        """Its holders need not know whether this program lives."""

    def close(self) -> None:
        """Ends only this program's renewals."""
        self._is_closed = True


def release(claim: str, saves: Iterable[Saved]) -> list[Future[bool]]:
    """Never blocks. Hosts that do not answer are asked until they do."""

    def ask_again(request: Release, search: Search) -> None:
        holds_client().release_on(search.errors, load_secret(), request, math.inf)

    requests = {saved: Release(saved._terms.id, claim) for saved in saves}
    return [saved._tell(each, on_end=partial(ask_again, each)) for saved, each in requests.items()]
