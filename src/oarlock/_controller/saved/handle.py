"""The name of a saved value, and a claim that keeps such values alive."""

from __future__ import annotations

import contextlib
import random
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from oarlock._controller.commands.futures import Fetch
from oarlock._controller.saved.client import holds_client
from oarlock._controller.saved.search import Search
from oarlock._io.secret import load_secret
from oarlock._os.threads import start_thread
from oarlock._protocol.holds import Part, Release, Renew, Terms
from oarlock.errors import OarlockError, ResourceExhausted

if TYPE_CHECKING:
    from oarlock._controller.saved.contents import Contents
    from oarlock._controller.saved.cuts import Layout

_RENEWALS_A_LIFE, _LONGEST_GAP_S = 4, 60.0


@dataclass(frozen=True, eq=False, repr=False)
class Saved:
    """Names a value that `save` has kept on hosts. It holds none of its bytes, and can be pickled.

    Copies of it name the same save. Dropping one frees nothing.
    """

    _terms: Terms
    ranks: tuple[int, ...]
    """Those that saved a part each."""
    _workers: int
    _parts: tuple[Part, ...]
    _places: dict[str, list[str]]
    """By each part's name, the hosts that had it at first."""
    _layout: Layout | None
    _contents: Contents | None = None
    """None if its parts have format 1."""

    @property
    def size_bytes(self) -> int:
        """Of one copy of all its parts."""
        return sum(part.size_bytes for part in self._parts)

    @property
    def hosts(self) -> list[str]:
        """Those that held its parts when it was saved."""
        return sorted({host for hosts in self._places.values() for host in hosts})

    def release(self) -> Fetch:
        """Frees it, and is harmless to repeat. Never blocks: the future is done once the hosts have heard.

        One that is out of reach keeps its copy for the rest of the time to live.
        """
        return self._tell(Release(self._terms.id))

    def renew(self) -> Fetch:
        """Restarts its time to live, as `restore` does. Never blocks: the future says whether it is whole."""
        return self._tell(Renew(self._terms.id))

    def _tell(self, request: Renew | Release, hosts: Sequence[str] = (), secret: bytes = b"") -> Fetch:
        client, secret = holds_client(), secret or load_secret()
        future = Fetch(client.callbacks)

        def settle(search: Search) -> None:
            if not search.pending:
                client.unfinished.discard(future)
                client.callbacks.submit(partial(future.set_result, all(search.found.values())))

        client.unfinished.add(future)
        self._search(request, hosts, secret, settle)
        return future

    def _search(
        self,
        request: Renew | Release,
        hosts: Sequence[str],
        secret: bytes,
        on_change: Callable[[Search], object],
        *since_s: float,
    ) -> None:
        holds_client().latest_hosts = hosts = hosts or holds_client().latest_hosts
        guesses = (host for each in (self._terms.spares, hosts) for host in each)
        holds_client().soon(Search(request, self._places, guesses, secret, on_change, *since_s).begin)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Saved) and other._terms.id == self._terms.id

    def __hash__(self) -> int:
        return hash(self._terms.id)

    def __repr__(self) -> str:
        return f"<Saved {self._terms.id[:8]}: {self.size_bytes} bytes from {len(self.ranks)} ranks>"


@dataclass(eq=False)
class Claim:
    """Keeps values alive until it is closed, even if their savers release them. Any thread may use it."""

    id: str = field(default_factory=partial(secrets.token_hex, 8))
    read_hosts: Callable[[], Sequence[str]] = tuple
    """Gives the fleet as it is now, to which copies may have moved. It may block."""
    _claimed: dict[Saved, bytes] = field(default_factory=dict)
    _holders: dict[Saved, list[str]] = field(default_factory=dict)
    """Where each was last found."""
    _is_closed: bool = False

    def add(self, saved: Saved, secret: bytes) -> None:
        """The caller makes the first renewal."""
        is_new, self._claimed[saved] = saved not in self._claimed, secret
        if is_new:
            holds_client().soon(partial(self._renew_later, saved))

    def _renew_later(self, saved: Saved) -> None:
        gap_s = min(saved._terms.ttl_s / _RENEWALS_A_LIFE, _LONGEST_GAP_S)
        holds_client().loop.after(gap_s, partial(self._renew, saved))

    def _renew(self, saved: Saved) -> None:
        if not self._is_closed:
            self._look(saved, self._holders.get(saved, ()), may_widen=True)
            self._renew_later(saved)

    def _look(self, saved: Saved, hosts: Sequence[str], may_widen: bool) -> None:
        def note(search: Search) -> None:
            if all(search.found.values()):
                self._holders[saved] = list({host for each in search.found.values() for host in each})
            elif may_widen and not search.pending:
                with contextlib.suppress(ResourceExhausted):  # The next renewal tries again.
                    start_thread("oarlock-lookup", self._look_in_fleet, saved)

        saved._search(Renew(saved._terms.id, self.id), hosts, self._claimed[saved], note)

    def _look_in_fleet(self, saved: Saved) -> None:
        with contextlib.suppress(OarlockError, OSError, ValueError):
            random.Random().shuffle(hosts := list(self.read_hosts()))  # One search asks only so many.
            if not self._is_closed:
                self._look(saved, hosts, may_widen=False)

    def close(self) -> None:
        """Never blocks."""
        self._is_closed = True
        for saved, secret in self._claimed.copy().items():
            saved._tell(Release(saved._terms.id, self.id), self._holders.get(saved, ()), secret)
