"""Turns calls and values into commands. Whatever the caller passed is captured before the call returns."""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Iterable, Iterator
from marshal import dumps
from typing import Any

from oarlock._native import MARSHAL_VERSION, is_plain, marshal_call
from oarlock.controller.fetches import ErrorHandler, Fetches
from oarlock.controller.functions import Guard, guards_for
from oarlock.controller.generation import Generation
from oarlock.controller.issuer import Issuer
from oarlock.controller.push import Pusher
from oarlock.controller.ranks import Ranks, RankSets
from oarlock.controller.refs import Ref
from oarlock.controller.results import Need
from oarlock.errors import SessionEnded
from oarlock.membership import commands
from oarlock.membership.commands import CALL, INLINE_BYTES, SEND, WITH_REFS
from oarlock.wire.flat import flatten, with_tail
from oarlock.wire.values import Parcel

_MAX_FUNCTIONS, _MAX_FUNCTION_BYTES = 1024, 16 << 20
"""Of all kept functions together, with what they capture."""
_ENCODING_NS = 400_000
"""How long workers stay awake for a call that is being encoded, which is slow when caches are cold."""


class Dispatcher:
    def __init__(self, generation: Generation, on_error: ErrorHandler | None) -> None:
        self._generation = generation
        self.sets = RankSets(generation.spec.size)
        self.issuer = Issuer(generation, self.sets)
        self.fetches = Fetches(generation, self.issuer, self.sets, on_error)
        self.pusher = Pusher(generation, self.issuer)
        self.functions: dict[object, tuple[Ref, int, tuple[Guard, ...]]] = {}
        """Kept by the workers. Whoever names one holds its ref until the command is issued."""
        self._function_bytes = 0
        self._sightings: dict[int, bool] = {}

    def ref(self, command: int, ranks: Ranks, sources: tuple[Need, ...] = ()) -> Ref:
        """The caller still holds the refs that `sources` came from, so none of those is forgotten yet."""
        ref = Ref(self.fetches, self.issuer.freed, command, ranks, sources)
        if sources:
            with self._generation.results.lock:
                self._generation.results.heirs.add(ref)
        return ref

    def recall(self, fn: Any) -> Ref | None:
        return marshal_call(self.functions, fn, (), {}, 0)[0]

    def command(
        self,
        kind: int,
        ranks: Ranks,
        known: Ref | None,
        fn: Any,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
    ) -> Any:
        """Issues a SEND, or a CALL and returns its ref. `known` is the workers' copy of `fn`, if it holds."""
        if known is None and (known := self._define(fn)) is None:
            if isinstance(fn, Ref):
                # If its value were an int, a worker would take it for a function's number.
                fn, args = operator.call, (fn, *args)
            return self._general(kind, ranks, Parcel((fn, args, kwargs)))
        return self._with_refs(kind, ranks, known.command, args, kwargs)

    def _with_refs(
        self, kind: int, ranks: Ranks, fn: int, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> Any:
        if kind == CALL and self.issuer.next_call:
            self._generation.ports.expect(_ENCODING_NS)
        sources: tuple[Need, ...] = ()
        tail: list[Any] = []
        encoded, tail_bytes = list(args), 0
        for index, arg in enumerate(args):
            if type(arg) is Ref:
                if arg.holders is not ranks or arg.sources:
                    sources += self.sources([arg], ranks)
                encoded[index] = (arg.command,)
            elif not is_plain(arg):
                # An array that is passed twice must arrive as one, which takes pickle.
                if tail and any(arg is other for other in tail):
                    break
                if not (flat := flatten(arg, tail, tail_bytes, INLINE_BYTES)):
                    break
                encoded[index], tail_bytes = flat, flat[-1]
        else:
            if not kwargs or all(map(is_plain, kwargs.values())):
                head = dumps((fn, encoded, kwargs), MARSHAL_VERSION)
                if len(head) + tail_bytes <= INLINE_BYTES:
                    number = self.issuer.issue(
                        kind, WITH_REFS, with_tail(head, tail) if tail else head, ranks
                    )
                    return None if kind == SEND else self.ref(number, ranks, sources)
        return self._general(kind, ranks, Parcel((fn, args, kwargs)))

    def _general(self, kind: int, ranks: Ranks, parcel: Parcel) -> Any:
        sources = self.sources(parcel.handles, ranks)
        if parcel.size_bytes <= INLINE_BYTES:
            number = self.issuer.issue(kind, commands.PARCEL, parcel.whole(), ranks)
        else:
            with self.transfer() as transfer:
                self.pusher.push(transfer, [(parcel, ranks.order)])
                number = self.issuer.issue(kind, commands.STAGED, dumps(transfer), ranks)
        return None if kind == SEND else self.ref(number, ranks, sources)

    @contextlib.contextmanager
    def transfer(self) -> Iterator[int]:
        self._generation.refuse_if_forked()
        self._generation.check()
        transfer = next(self.pusher.transfers)
        try:
            yield transfer
        except BaseException:
            with contextlib.suppress(SessionEnded):
                self.issuer.issue(commands.DISCARD, 0, dumps(transfer), self.sets.everyone)
            raise

    def _define(self, fn: Any) -> Ref | None:
        """Gives the workers a function to keep, the second time that it is used, if that is safe."""
        if not callable(fn) and not isinstance(fn, Ref):
            raise TypeError(f"a command needs a function or a class, not {type(fn).__name__}")
        if len(self._sightings) >= _MAX_FUNCTIONS:
            self._sightings.clear()
        # Kept by id so as to keep nothing alive. A reused id can only make this slower, never wrong.
        if (worth_trying := self._sightings.get(id(fn))) is None:
            self._sightings[id(fn)] = True
        if not worth_trying:
            return None
        if (guards := guards_for(fn)) is None or (parcel := Parcel(fn)).size_bytes > _MAX_FUNCTION_BYTES:
            self._sightings[id(fn)] = False
            return None
        self._function_bytes += parcel.size_bytes
        if len(self.functions) >= _MAX_FUNCTIONS or self._function_bytes > _MAX_FUNCTION_BYTES:
            self.functions.clear()
            self._function_bytes = parcel.size_bytes
        known: Ref = self._general(commands.DEFINE, self.sets.everyone, parcel)
        self.functions[fn] = known, known.command, tuple(guards)
        return known

    def sources(self, refs: Iterable[Ref], ranks: Ranks) -> tuple[Need, ...]:
        """Refuses refs that `ranks` cannot use. Returns those that could fail unnoticed by `ranks`."""
        needs: set[Need] = set()
        for ref in refs:
            if ref.fetches is not self.fetches:
                raise ValueError(f"{ref!r} belongs to another session or an earlier generation")
            needs.update(ref.sources)
            if ref.holders is not ranks:
                if lacking := sorted(ranks.members - ref.holders.members):
                    raise ValueError(f"ranks {lacking} do not hold the result of command {ref.command}")
                needs.add((ref.command, ref.holders))
        results = self._generation.results
        # `done` is read before `failed`, which is written first. One failure is enough to fail a result.
        unconfirmed = [need for need in needs if need[1].lowest(results.done) < need[0]]
        failed = [need for need in needs if need[0] in results.failed]
        return (min(failed, key=operator.itemgetter(0)),) if failed else tuple(unconfirmed)
