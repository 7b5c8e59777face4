"""One stream's commands that failed on this worker, and whose errors the program has not seen. No I/O.

A collective is refused if its members' ledgers differ. It carries only one bit for that, which a member sets
if its ledger has changed since the group last compared them. If any did, all exchange a `Summary`, and so all
reach one verdict.

Members differ if a command failed on one of them and not on another that got it. Separate commands can make
one change too, so they also differ if the other never got it, but has succeeded in a call that the first did
not get, at any time.

A *plain* failure, outside any `step` block, may be half a swap, which a third worker could join. So it counts
against every other member, unless no worker can have made the rest of that change. Sets of ranks are masks.
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeAlias

from xxhash import xxh3_64_intdigest

from oarlock._protocol.commands import MAX_STREAMS

EVERYONE = -1
KEPT_FAILURES = 10_000
"""An older one stays in its digest, and only `clear_up_to` can clear it."""
_versions = itertools.count(1)

Scope: TypeAlias = tuple[int, bool]
"""The targets of a command, and whether it was plain."""
Summary: TypeAlias = tuple[dict[Scope, int], int, int]
"""A digest of the failures in each scope, `company` and `never_left_out`."""


class Difference(NamedTuple):
    """Two members that differ over the commands in `scope`."""

    scope: Scope
    ranks: tuple[int, int]


class Entry(NamedTuple):
    """A failed command. With no `root`, it stands for earlier ones too, which can no longer be named."""

    key: int
    root: int
    targets: int
    is_plain: bool = True
    origin: int = 0
    """The key of another stream's command, if this one stands for that. Only `clear_foreign` clears it."""
    is_step: bool = False
    """Whether it, or the command whose result it needed, sent or received here."""
    is_unjudged: bool = False
    """Whether its origin may yet turn out to have failed on all. Several such can have one key."""
    sightings: int = 0
    """If so, how many errors the program had had when it issued the origin."""

    @property
    def name(self) -> int:
        return -self.origin if self.is_unjudged else self.key

    @property
    def goes_with_root(self) -> bool:
        """Whether getting the error of another command, its root, can clear it."""
        return self.is_unjudged or (self.root != self.key and not self.origin)

    @property
    def scope(self) -> Scope:
        return self.targets, self.is_plain


def _digest(key: int) -> int:
    return xxh3_64_intdigest(key.to_bytes(8, "little", signed=True))


def _is_covered(entry: Entry, synced: int) -> bool:
    """By a `sync` of its stream at that command."""
    return entry.key <= synced and not entry.origin


class Ledger:
    """Only the stream's own thread changes it, between commands, except by `touch` and `drop_common`."""

    def __init__(self, size: int, sibling: Ledger | None = None) -> None:
        self.never_left_out: set[int] = sibling.never_left_out if sibling else set(range(size))
        """The ranks that got every call, on all of this worker's streams, which share it."""
        self.plain_failures: list[list[tuple[int, int, int, int]]] = (
            sibling.plain_failures if sibling else [[] for _ in range(MAX_STREAMS)]
        )
        """Likewise shared: by stream, the keys, roots, targets and `sightings` of the latest, seen or not."""
        self.sightings = 0
        """How many errors the program had had when it issued the current command."""
        self.company = frozenset(range(size))
        """The ranks that got every call that has succeeded here."""
        self.version = memoryview(bytearray(8)).cast("q")
        """native/runner.c compares it with the one that a group last found in order."""
        self.digests: dict[Scope, int] = {}
        self._failures: dict[int, Entry] = {}
        """By name, oldest first."""
        self.foreign: dict[int, int] = {}
        """The commands that stand for other streams' unseen failures, by origin, or if unjudged by name."""
        self._skipped: dict[int, set[int]] = {}
        """By a failed command's key, those that failed for want of its result."""
        self._seen: dict[int, int] = {}
        """The latest errors that the program has had, of any rank, and the command that said so."""
        self._sighted: dict[int, int] = {}
        """For those, `sightings` once it had had them. Unlike commands, these compare across streams."""
        self.before_forgetting: Callable[[], object] = bool
        """Called while `is_cleared` still knows of the oldest of those."""
        self.step = 0
        """The key of the latest command that sent or received here, or waited in vain for a value."""
        self.recovered_in = 0
        """The key of the latest `recover`."""
        self.latest = self._last_unnamed = self._last_unnamed_plain = self._all_seen_to = self._common_to = 0
        self.was_shown = False

    def narrow(self, targets: frozenset[int]) -> None:
        """A call for only these ranks has succeeded here, which may overturn a verdict."""
        self.company &= targets
        if self.was_shown:
            self.touch()

    def touch(self) -> None:
        """Has every group of this stream compare again."""
        self.version[0] = next(_versions)

    def add(self, key: int, root: int, targets: int, is_plain: bool = True, origin: int = 0) -> None:
        if key in self._failures:
            return
        is_step = key == self.step or (root in self._failures and self._failures[root].is_step)
        self._enter(Entry(key, root, targets, is_plain, origin, is_step))

    def add_unjudged(self, key: int, root: int, targets: int, origin: int, sightings: int) -> None:
        entry = Entry(key, root, targets, origin=origin, is_unjudged=True, sightings=sightings)
        if not self._is_seen(entry) and self.foreign.setdefault(entry.name, key) == key:
            self._enter(entry)

    def _enter(self, entry: Entry) -> None:
        self._failures[entry.name], self.latest = entry, entry.key
        if entry.goes_with_root:
            self._skipped.setdefault(entry.root, set()).add(entry.name)
        self._toggle(entry)
        self.touch()
        if len(self._failures) > KEPT_FAILURES + len(self.foreign):
            self._last_unnamed = next(each.key for each in self._failures.values() if not each.origin)
            if self._forget(self._last_unnamed).is_plain:
                self._last_unnamed_plain = self._last_unnamed

    def clear_foreign(self, origin: int, told_in: int) -> None:
        if key := self.foreign.pop(origin, 0):
            self.clear(key, told_in)

    def clear(self, seen: int, told_in: int, sighting: int = 0) -> None:
        """The program has had a command's error, and so that of the commands that needed its result."""
        self._seen[seen], names = told_in, {seen, *self._skipped.get(seen, ())}
        if sighting:
            self.sightings = max(self.sightings, sighting)
            self._sighted[seen] = max(self._sighted.get(seen, 0), sighting)
            names.add(-seen)
        for name in names & self._failures.keys():
            if self._is_seen(self._failures[name]):
                self._toggle(self._forget(name))
        if len(self._seen) > 2 * KEPT_FAILURES:
            self.before_forgetting()
            self._seen = dict(list(self._seen.items())[KEPT_FAILURES:])
            self._sighted = {key: each for key, each in self._sighted.items() if key in self._seen}

    def clear_up_to(self, seen: int) -> None:
        """The program has had every error of this stream up to that command."""
        self._all_seen_to = max(self._all_seen_to, seen)
        if self._last_unnamed <= seen:
            self.digests.clear()
            for key, entry in list(self._failures.items()):
                if _is_covered(entry, seen):
                    self._forget(key)
                else:
                    self._toggle(entry)

    def drop_common(self) -> None:
        """All the workers have found that they agree, so the commands for all can never matter again."""
        for scope in (EVERYONE, False), (EVERYONE, True):
            if self.digests.pop(scope, None):
                for name in self.roots(scope):
                    self._common_to = max(self._common_to, self._failures[name].key)
                    self._forget(name)

    def failures_after(self, after: int) -> list[Entry]:
        """Oldest first. Any thread may ask."""
        entries = list(
            itertools.takewhile(lambda each: each.key > after, reversed(self._failures.copy().values()))
        )
        if self._last_unnamed > after:
            entries.append(Entry(self._last_unnamed, 0, EVERYONE, self._last_unnamed_plain > after))
        return entries[::-1]

    def is_cleared(self, entry: Entry) -> bool:
        """Of a failure on any rank."""
        key, root, targets = entry[:3]
        if (is_covered := _is_covered(entry, self._all_seen_to)) or not root:
            return is_covered
        return (targets == EVERYONE and key <= self._common_to) or self._is_seen(entry)

    def _is_seen(self, entry: Entry) -> bool:
        if entry.name in self._seen:
            return True
        if entry.is_unjudged:
            return entry.origin in self._sighted or entry.sightings < self._sighted.get(entry.root, 0)
        return not entry.origin and entry.key <= self._seen.get(entry.root, 0)

    def _toggle(self, entry: Entry) -> None:
        if digest := self.digests.pop(entry.scope, 0) ^ _digest(entry.name):
            self.digests[entry.scope] = digest

    def _forget(self, key: int) -> Entry:
        root = (entry := self._failures.pop(key)).root
        if entry.goes_with_root:
            self._skipped[root].remove(key)
            if not self._skipped[root]:
                del self._skipped[root]
        return entry

    def summary(self) -> Summary:
        self.was_shown = True
        return self.digests, mask_of(self.company), mask_of(frozenset(self.never_left_out))

    def roots(self, scope: Scope, count: int | None = None) -> dict[int, tuple[int, int]]:
        """The root and the origin of each of the oldest failed commands in `scope`."""
        roots = (
            (key, (each.root, each.origin)) for key, each in self._failures.items() if each.scope == scope
        )
        return dict(itertools.islice(roots, count))


@functools.lru_cache(1024)
def mask_of(ranks: frozenset[int] | None) -> int:
    return EVERYONE if ranks is None else sum(1 << rank for rank in ranks)


def reached(done: list[int], ranks: int) -> int:
    """The last command that all of them have finished."""
    return min(last for rank, last in enumerate(done) if ranks >> rank & 1)


def differences(summaries: dict[int, Summary]) -> Iterator[Difference]:
    """Every member finds the same ones, in the same order."""
    holders: dict[tuple[Scope, int], int] = {}
    for rank, (digests, *_) in summaries.items():
        for entry in digests.items():
            holders[entry] = holders.get(entry, 0) | 1 << rank
    for (scope, digest), failed in holders.items():
        targets, is_plain = scope
        for rank, (digests, company, never_left_out) in summaries.items():
            if targets >> rank & 1:
                unlike = failed * (digests.get(scope) != digest)
            elif is_plain:
                unlike = failed & ~never_left_out if failed == targets else failed
            else:
                unlike = failed & ~company
            if unlike:
                yield Difference(scope, (unlike.bit_length() - 1, rank))
