"""One stream's commands that failed on this worker, and whose errors the program has not seen. No I/O.

A collective is refused if its members' ledgers differ. It carries only one bit for that, which a member sets
if its ledger has changed since the group last compared them. If any did, all exchange a `Summary`, and so all
reach one verdict.

Members differ if a command failed on one of them and not on another that got it. Separate commands can make
one change too, so they also differ if the other never got it, but has succeeded in a call that the first did
not get, at any time. Sets of ranks are bit masks.
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeAlias

from xxhash import xxh3_64_intdigest

EVERYONE = -1
KEPT_FAILURES = 10_000
"""An older one stays in its digest, and only `clear_up_to` can clear it."""
_versions = itertools.count(1)

Summary: TypeAlias = tuple[dict[int, int], int]
"""A digest of the failures for each set of targets, and the ranks that got all that has succeeded here."""


class Difference(NamedTuple):
    """Two members that differ over the commands for `targets`."""

    targets: int
    ranks: tuple[int, int]


class Entry(NamedTuple):
    """A failed command. With no `root`, it stands for earlier ones too, which can no longer be named."""

    key: int
    root: int
    targets: int
    is_step: bool = False


def _digest(key: int) -> int:
    return xxh3_64_intdigest(key.to_bytes(8, "little"))


class Ledger:
    """Only the stream's own thread changes it, between commands, except by `touch` and `drop_common`."""

    def __init__(self, size: int) -> None:
        self.company = frozenset(range(size))
        """The ranks that got every call that has succeeded here."""
        self.version = memoryview(bytearray(8)).cast("q")
        """native/runner.c compares it with the one that a group last found in order."""
        self.digests: dict[int, int] = {}
        self._failures: dict[int, tuple[int, int]] = {}
        """By key, oldest first: the key of the command that raised the error, and the targets."""
        self._skipped: dict[int, set[int]] = {}
        """By a failed command's key, those that failed for want of its result."""
        self._seen: dict[int, int] = {}
        """The latest errors that the program has had, of any rank, and the command that said so."""
        self.before_forgetting: Callable[[], object] = bool
        """Called while `is_cleared` still knows of the oldest of those."""
        self.step = 0
        """The key of the latest command that sent or received here, or waited in vain for a value."""
        self._failed_steps: set[int] = set()
        self.recovered_in = 0
        """The key of the latest `recover`."""
        self.latest = self._last_unnamed = self._all_seen_to = self._common_to = 0
        self._was_shown = False

    def narrow(self, targets: frozenset[int]) -> None:
        """A call for only these ranks has succeeded here, which may overturn a verdict."""
        self.company &= targets
        if self._was_shown:
            self.touch()

    def touch(self) -> None:
        """Has every group of this stream compare again."""
        self.version[0] = next(_versions)

    def add(self, key: int, root: int, targets: int) -> None:
        if key in self._failures:
            return
        if key == self.step:
            self._failed_steps.add(key)
        self._failures[key], self.latest = (root, targets), key
        if root != key:
            self._skipped.setdefault(root, set()).add(key)
        self._toggle(key, targets)
        self.touch()
        if len(self._failures) > KEPT_FAILURES:
            self._last_unnamed = next(iter(self._failures))
            self._forget(self._last_unnamed)

    def clear(self, seen: int, told_in: int) -> None:
        """The program has had a command's error, and so that of the commands that needed its result."""
        self._seen[seen] = told_in
        if len(self._seen) > 2 * KEPT_FAILURES:
            self.before_forgetting()
            self._seen = dict(list(self._seen.items())[KEPT_FAILURES:])
        for key in {seen, *self._skipped.get(seen, ())} & self._failures.keys():
            self._toggle(key, self._forget(key))

    def clear_up_to(self, seen: int) -> None:
        """The program has had every error of this stream up to that command."""
        self._all_seen_to = max(self._all_seen_to, seen)
        if self._last_unnamed <= seen:
            self.digests.clear()
            for key, (_, targets) in list(self._failures.items()):
                if key <= seen:
                    self._forget(key)
                else:
                    self._toggle(key, targets)

    def drop_common(self) -> None:
        """All the workers have found that they agree, so the commands for all can never matter again."""
        if self.digests.pop(EVERYONE, None):
            for key in self.roots(EVERYONE):
                self._common_to = key
                self._forget(key)

    def failures_after(self, after: int) -> list[Entry]:
        """Oldest first. Any thread may ask."""
        newer = itertools.takewhile(lambda each: each[0] > after, reversed(self._failures.copy().items()))
        steps = self._failed_steps
        entries = [Entry(key, root, targets, key in steps or root in steps) for key, (root, targets) in newer]
        if self._last_unnamed > after:
            entries.append(Entry(self._last_unnamed, 0, EVERYONE))
        return entries[::-1]

    def is_cleared(self, entry: Entry) -> bool:
        """Of a failure on any rank."""
        key, root, targets, _ = entry
        if key <= self._all_seen_to or not root:
            return key <= self._all_seen_to
        is_common = targets == EVERYONE and key <= self._common_to
        return is_common or key in self._seen or key <= self._seen.get(root, 0)

    def _toggle(self, key: int, targets: int) -> None:
        if digest := self.digests.pop(targets, 0) ^ _digest(key):
            self.digests[targets] = digest

    def _forget(self, key: int) -> int:
        root, targets = self._failures.pop(key)
        self._failed_steps.discard(key)
        if root != key:
            self._skipped[root].remove(key)
            if not self._skipped[root]:
                del self._skipped[root]
        return targets

    def summary(self) -> Summary:
        self._was_shown = True
        return self.digests, mask_of(self.company)

    def roots(self, targets: int, count: int | None = None) -> dict[int, int]:
        """For each of the oldest failed commands for `targets`, the key of the one that raised its error."""
        roots = ((key, root) for key, (root, each) in self._failures.items() if each == targets)
        return dict(itertools.islice(roots, count))


@functools.lru_cache(1024)
def mask_of(ranks: frozenset[int] | None) -> int:
    return EVERYONE if ranks is None else sum(1 << rank for rank in ranks)


def differences(summaries: dict[int, Summary]) -> Iterator[Difference]:
    """Every member finds the same ones, in the same order."""
    holders: dict[tuple[int, int], int] = {}
    for rank, (digests, _) in summaries.items():
        for entry in digests.items():
            holders[entry] = holders.get(entry, 0) | 1 << rank
    for (targets, digest), failed in holders.items():
        for rank, (digests, company) in summaries.items():
            unlike = failed * (digests.get(targets) != digest) if targets >> rank & 1 else failed & ~company
            if unlike:
                yield Difference(targets, (unlike.bit_length() - 1, rank))
