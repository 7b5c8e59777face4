"""Failures outside any step that may have left the workers unlike, for the other streams to hear of.

Workers judge their own stream's failures (_health/ledger.py). Another stream meets one at a different command
on each rank, so only the controller can tell it from an error on all. Likewise only the controller's word
that this very failure has been seen clears it there.

Failures with the same stream, targets and failed ranks refuse the same calls. So streams are told only of the
oldest such one that is unseen.

A stream whose workers all wait for another's command has one place for the failures up to there. So each
worker enters its own there, until they have been judged here. So it does for what that command waited for.

Each time that the program gets an error is a *sighting*, and has a number. It clears the commands issued
until then that needed the failed result, even those that fail later. Workers know them by the latest sighting
that their stream had heard of.

No I/O. Hold the results' lock.
"""

from __future__ import annotations

import heapq
import marshal
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Container
from typing import NamedTuple

from oarlock._controller.commands.failures import KEPT_ERRORS, Failure, Failures, Fold
from oarlock._health.ledger import reached
from oarlock._protocol.commands import MAX_STREAMS, SPLIT, UNJUDGED, Told, key_of, split_key, told_key


class _Kind(NamedTuple):
    stream: int
    targets: int
    failed_ranks: int


class _Split(NamedTuple):
    key: int
    root: int
    error: Failure | Fold
    """With a fold, it stands for all of its kind in that."""


class Splits:
    def __init__(self, failures: Failures, size: int) -> None:
        self._failures, self._everyone = failures, (1 << size) - 1
        self.in_doubt: dict[tuple[int, int], list[int]] = {}
        """By stream and targets, a heap of the failed commands that some target has yet to finish."""
        self._unseen: dict[_Kind, deque[_Split]] = {}
        self._untold: dict[int, dict[int, tuple[int, bytes]]] = {}
        """By stream, the details and payloads of the commands that will tell it."""
        self.ended: set[tuple[int, Told]] = set()
        """The failures that streams must now be told to clear."""
        self._to_judge: set[int] = set()
        """The keys of those in doubt that no sighting had cleared."""
        self._sightings = 0
        self._sighted: dict[int, int] = {}
        """The latest sightings, by the key of the failed command."""
        self._waits = [defaultdict[int, deque[tuple[int, int]]](deque) for _ in range(MAX_STREAMS)]
        """By stream and then by another: after which of its commands it waits for which unfinished one."""
        self._followed = [0] * MAX_STREAMS
        """By stream, the latest command that another has waited for."""
        self._until_sweep = KEPT_ERRORS

    def add_stream(self, stream: int, untold: dict[int, tuple[int, bytes]], told: set[int]) -> None:
        """Once that stream hears of every error that the program sees."""
        self.review_seen()
        self._untold[stream] = untold
        told.update([told_key(key, Told.SEEN, sighting) for key, sighting in self._sighted.items()])
        for kind, splits in self._unseen.items():
            self._tell([stream], kind, splits[0])

    def hear(self, key: int, root: int, targets: int, sightings: int) -> None:
        """Hearing the same twice is harmless."""
        stream, command = split_key(key)
        if self._sighted.get(root, 0) <= sightings:
            self._to_judge.add(key)
        heapq.heappush(self.in_doubt.setdefault((stream, targets), []), command)

    def follow(self, follower: int, awaited: int, done: list[list[int]]) -> None:
        """All a stream's workers now wait for another's command. Takes the keys of its last, and that."""
        (stream, last), (other, command) = split_key(follower), split_key(awaited)
        earlier = {other: command}
        for third, waits in self._waits[other].items():
            if third != stream and (count := bisect_left(waits, (command, 0))):
                earlier[third] = waits[count - 1][1]
        for each, up_to in earlier.items():
            waits, finished = self._waits[stream][each], min(done[each])
            while waits and waits[0][1] <= finished:
                waits.popleft()
            if up_to > (waits[-1][1] if waits else finished):
                self._followed[each] = max(self._followed[each], up_to)
                news = UNJUDGED, marshal.dumps((each, up_to, done[each]))
                self._untold[stream][-key_of(each, up_to)] = news
                waits.append((last, up_to))

    def review(self, stream: int, done: list[int]) -> None:
        for (its_stream, targets), heap in list(self.in_doubt.items()):
            if its_stream == stream:
                last = reached(done, targets)
                while heap and heap[0] <= last:
                    if (key := key_of(stream, heap[0])) in self._to_judge:
                        self._judge(key, targets)
                        self._to_judge.remove(key)
                    if heap[0] <= self._followed[stream]:
                        self.ended.add((key, Told.JUDGED))
                    heapq.heappop(heap)
                if not heap:
                    del self.in_doubt[stream, targets]

    def number_sighting(self, keys: list[int]) -> int:
        """The program has got the error of those commands."""
        self._sightings += 1
        for key in keys:
            self._sighted.pop(key, None)
            self._sighted[key] = self._sightings
        if len(self._sighted) > 2 * KEPT_ERRORS:
            self._sighted = dict(list(self._sighted.items())[-KEPT_ERRORS:])
        return self._sightings

    def _judge(self, key: int, targets: int) -> None:
        failure, ranks = self._failures.by_key.get(key), self._failures.ranks.get(key, 0)
        if not failure or ranks == self._everyone or not self._failures.is_unseen(failure):
            return
        kind, split = _Kind(split_key(key)[0], targets, ranks), _Split(key, failure.raised.root, failure)
        if not (splits := self._unseen.get(kind)):
            self._tell(list(self._untold), kind, split)
            self._unseen[kind] = deque([split])
        elif splits[-1].error is not failure:
            splits.append(split)
            self._until_sweep -= 1
            if self._until_sweep <= 0:
                self._sweep()

    def review_seen(self, shared: Container[int] = ()) -> None:
        """After the program has got an error, which also clears the commands that it `shared` with another.

        The next of a kind is told first, so there is no gap.
        """
        for kind, splits in list(self._unseen.items()):
            if shared:
                told, *rest = splits
                splits = self._unseen[kind] = deque(
                    [told, *(each for each in rest if each.key not in shared)]
                )
            unseen = (
                each for each in splits if each.key not in shared and self._failures.is_unseen(each.error)
            )
            oldest = next(unseen, None)
            if oldest is splits[0]:
                continue
            if oldest:
                self._tell(list(self._untold), kind, oldest)
            self.ended.add((splits[0].key, Told.SPLIT_SEEN))
            if not oldest:
                del self._unseen[kind]
            while oldest and splits[0] is not oldest:
                splits.popleft()

    def _tell(self, streams: list[int], kind: _Kind, split: _Split) -> None:
        payload = marshal.dumps((split.key, split.root, kind.targets, kind.failed_ranks))
        for stream in streams:
            if stream != kind.stream:
                self._untold[stream][split.key] = SPLIT, payload

    def _sweep(self) -> None:
        for kind, (told, *rest) in list(self._unseen.items()):
            kept: dict[Failure | Fold, _Split] = {}
            for each in rest:
                if self._failures.is_unseen(error := each.error):
                    error = error if isinstance(error, Fold) else error.folded_into or error
                    kept.setdefault(error, each._replace(error=error))
            self._unseen[kind] = deque([told, *kept.values()])
        self._until_sweep = KEPT_ERRORS + sum(map(len, self._unseen.values()))
