"""Enters the outcomes of one stream's commands in its ledger, and in the worker's misses.

A value of a `put` or a `scatter` that cannot be loaded has changed nothing, so it is entered in neither. A
command that needs it is one that cannot be loaded. Nor has a call that only reads, such as that of a save.
"""

from __future__ import annotations

import marshal
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable
from functools import partial
from operator import itemgetter

from oarlock._codec.decoder import Stale
from oarlock._health.ledger import KEPT_FAILURES, Entry, mask_of, reached
from oarlock._health.mismatch import missed_change
from oarlock._health.stream_health import StreamHealth
from oarlock._protocol import commands
from oarlock._protocol.commands import Miss, Raised, key_of
from oarlock._worker.replies import Replier


class Outcomes:
    def __init__(self, health: StreamHealth, replier: Replier) -> None:
        self._health, self._replier, self._everyone = health, replier, frozenset(range(health.size))
        self._failed_in, self._followed_to = 0, [0] * commands.MAX_STREAMS
        health.on_refusal = self._blame
        health.on_message = partial(self._replier.tell, commands.HAS_MESSAGES, health.stream, b"")
        health.misses.add_stream(health.stream, health.words)

    def note_failure(self, raised: Raised, is_load: bool, is_withdrawal: bool) -> None:
        health, self._failed_in = self._health, self._health.command
        # Like the withdrawn command, it has run on no worker. But the rest of a block has.
        if is_withdrawal and not (health.block or health.step):
            return
        key, targets = key_of(health.stream, health.command), mask_of(health.targets)
        health.ledger.add(key, raised.root, targets, is_plain=not health.step)
        if not health.step:
            failure = raised.root, targets, health.ledger.sightings
            (failures := health.ledger.plain_failures[health.stream]).append((key, *failure))
            if len(failures) > 2 * KEPT_FAILURES:  # Replaced, since other streams may be reading it.
                health.ledger.plain_failures[health.stream] = failures[KEPT_FAILURES:]
            self._replier.tell(commands.PLAIN_FAILURE, key, marshal.dumps(failure))
        if is_load or health.block:
            miss = self._miss(
                health.targets or self._everyone, commands.NOT_LOADED if is_load else raised.type_name, raised
            )
            if health.block and (health.targets or not health.block & commands.IN_UPDATE):
                health.misses.in_block = health.block, miss, raised.traceback
                self._end_if_block_is_partial()

    def hear(self, key: int, what: int, sighting: int) -> None:
        """Takes the parts of a `told_key`."""
        health = self._health
        if what == commands.Told.SEEN:
            health.ledger.clear(key, key_of(health.stream, health.command), sighting)
        elif what == commands.Told.SPLIT_SEEN:
            health.ledger.clear_foreign(key, key_of(health.stream, health.command))
        elif what == commands.Told.JUDGED:
            health.ledger.foreign.pop(-key, None)
            health.ledger.clear(-key, key_of(health.stream, health.command))
        elif what == commands.Told.ALL_SEEN:
            health.ledger.clear_up_to(key)
        else:
            health.misses.settle(key)

    def hear_split(self, origin: int, root: int, targets: int, failed_ranks: int) -> None:
        """Of another stream's failure. The current command stands for it."""
        health, key = self._health, key_of(self._health.stream, self._health.command)
        if health.ledger.foreign.setdefault(origin, key) == key and failed_ranks >> health.rank & 1:
            health.ledger.add(key, root, targets, origin=origin)

    def hear_unjudged(self, stream: int, last: int, done: list[int]) -> None:
        """The current command stands for this worker's failures among those of another stream."""
        ledger, key = self._health.ledger, key_of(self._health.stream, self._health.command)
        failures, after = ledger.plain_failures[stream], max(min(done), self._followed_to[stream])
        self._followed_to[stream] = max(after, last)
        start, stop = (
            bisect_right(failures, key_of(stream, each), key=itemgetter(0)) for each in (after, last)
        )
        for origin, root, targets, sightings in failures[start:stop]:
            if origin > key_of(stream, reached(done, targets)):
                ledger.add_unjudged(key, root, targets, origin, sightings)

    def note_targets(self, targets: frozenset[int]) -> None:
        """Of a call for only some ranks."""
        if not (ledger := self._health.ledger).never_left_out <= targets:
            ledger.never_left_out &= targets
            self._health.touch_ledgers(only_shown=True)

    def note_own_call(self, targets: frozenset[int]) -> None:
        """The current command was a call for only some ranks, this one among them."""
        if self._failed_in != self._health.command:
            self._health.ledger.narrow(targets)

    def note_block_has_run(self) -> None:
        """The current command is a block's call, which has run here or is for other ranks."""
        self._health.misses.begun_block = self._health.block
        self._end_if_block_is_partial()

    def end_if_halfway(self, raised: Raised) -> None:
        """Nobody knows how far a function got before it raised. No peer hears first, and takes the blame."""
        health = self._health
        if health.block and not health.block & commands.IN_UPDATE and health.called_in == health.command:
            key, targets = key_of(health.stream, health.command), mask_of(health.targets)
            miss = Miss(key, targets, raised.type_name, health.rank, True)
            health.end(missed_change(health.spec, miss, raised.traceback))

    def _end_if_block_is_partial(self) -> None:
        misses = self._health.misses
        if (missed := misses.in_block) and missed[0] == misses.begun_block:
            self._health.end(missed_change(self._health.spec, *missed[1:]))

    def note_stale_classes(self, failures: Iterable[tuple[Stale, Raised]]) -> None:
        """A change to a class is for the ranks that use it, and each must get equally far with it."""
        health, counts = self._health, Counter[object]()
        for stale, raised in failures:
            users = frozenset(stale.users) if stale.users and health.rank in stale.users else self._everyone
            counts[users, stale.state] += 1
            self._miss(users, f"{stale.state} {counts[users, stale.state]}", raised)

    def _miss(self, targets: frozenset[int], state: str, raised: Raised) -> Miss:
        health, key = self._health, key_of(self._health.stream, self._health.command)
        miss = Miss(key, mask_of(targets), state, health.rank, bool(health.block))
        if len(targets) > 1:
            health.misses.add(miss, raised.traceback)
            self._replier.tell(commands.MISSED, key, marshal.dumps((miss[:], raised.traceback)))
        return miss

    def _blame(self, entry: Entry, rank: int) -> None:
        blamed = entry.root, rank, not entry.origin, entry.is_plain
        self._replier.tell(commands.BLAMED, entry.origin or entry.key, marshal.dumps(blamed))
