"""Runs commands in the order of their numbers, each at most once, and only under a valid lease."""

from __future__ import annotations

import functools
import marshal
import traceback
from collections.abc import Callable
from typing import Any

from oarlock._native import YIELD_NS, slice_ns
from oarlock.errors import Cause, SessionEnded, clip
from oarlock.membership import commands
from oarlock.membership.board import CORES, ENTERED_IN, IDLE, WATCHED
from oarlock.membership.commands import CALL, POSITIONAL, SEND, held, resolve, spoiled
from oarlock.membership.messages import Failure
from oarlock.membership.standing import Standing
from oarlock.membership.timing import PING_S
from oarlock.wire.channel import Channel
from oarlock.wire.flat import unflatten
from oarlock.wire.frames import Payload
from oarlock.wire.rings import RingStream
from oarlock.wire.values import load
from oarlock.worker.lanes import Lanes
from oarlock.worker.replier import Replier

_EAGER_COMMANDS = 4
_RELAYED_DOZE_NS = 3_000_000
"""A relay wakes its workers for every batch. A doze that ended before the next would waste a wake-up."""
_BATCH_BYTES = 1024
"""How much to take from a ring at a time. A fetch need not wait while all that is behind it is decoded."""
_CALLS = 1 << SEND | 1 << CALL | 1 << commands.OFFER
"""The kinds that may be `POSITIONAL`, and that a ring then unmarshals if they are brief."""
_TINY = frozenset({int, float, bool, type(None)})
_IMPORT_REMEDY = (
    "Each host must be able to import that module. Install it there, or send it along with "
    "cloudpickle.register_pickle_by_value(module).\n"
)
_SCRIPT_REMEDY = (
    "That object travels only by name, as a function under functools.cache does, and workers do not run the "
    "controller's script. Move it to a module that they can import.\n"
)


class Runner:
    def __init__(self, standing: Standing, channel: Channel, replier: Replier, lanes: Lanes) -> None:
        self._standing, self._channel, self._replier, self._lanes = standing, channel, replier, lanes
        self._functions: dict[int, Callable[..., Any]] = {}
        self._eager_until, self._mask_bytes = 0, (standing.size + 7) // 8
        self._is_herald = standing.rank == standing.board.part.first + 1
        self._crowded, self._met_in = standing.board.part.count > standing.board.head[CORES], 0
        self._handlers: dict[int, Callable[[int, int, Payload], None]] = {
            SEND: self._send,
            CALL: self._call,
            commands.OFFER: self._offer,
            commands.DEFINE: self._define,
            commands.SCATTER: self._scatter,
            commands.FETCH: self._fetch,
            commands.FREE: self._free,
            commands.DISCARD: lambda _form, _number, payload: lanes.discard(marshal.loads(payload)),
            commands.SYNC: lambda _form, number, _payload: self._acknowledge(number),
            commands.SUBSET: self._subset,
        }

    def run(self) -> None:
        """Raises `SessionEnded`, or `ChannelError` if the command stream fails."""
        standing, words = self._standing, self._standing.words
        handlers, functions = self._handlers, self._functions
        stream, receive, check = self._channel.stream, self._channel.receive, standing.check
        if isinstance(stream, RingStream):
            receive = functools.partial(stream.ring.commands, _BATCH_BYTES, _CALLS)
            if not standing.spec.direct:
                stream.doze_ns = _RELAYED_DOZE_NS
        finish, rest, loads, done = standing.done.finish, self._rest, marshal.loads, 0
        while True:
            words[IDLE] = 1
            # A controller that has just had an answer is likely to issue a command or two and ask again.
            stream.wait_readable(rest, done < self._eager_until)
            frames = receive()
            words[IDLE] = 0
            check()
            for kind, form, number, payload in frames:
                if number != done + 1:
                    standing.fail(f"got command {number} after command {done}")
                standing.command = done = number
                if kind == SEND and form == POSITIONAL:
                    # The commonest command, spared two calls.
                    try:
                        function, args = payload if type(payload) is tuple else loads(payload)
                        functions[function](*args)
                    except BaseException as error:
                        self._report_unnamed(number, error)
                else:
                    handlers[kind](form, number, payload)
                # Each check of the lease covers one command's result and the next one's start.
                if not finish(number):
                    standing.finish(number)

    def _rest(self) -> None:
        """Sleeps until a command comes. It looks around ever less often, since an idle worker has nobody to
        tell of an ending. It still sees one, and exits, well before it would be killed."""
        sleep_s = slice_ns() / 1e9
        self._standing.check()
        while not self._channel.stream.rest(sleep_s):
            self._standing.check()
            sleep_s = min(2 * sleep_s, PING_S)

    def _block(self, form: int, payload: Payload) -> Payload | memoryview:
        return payload if form == commands.PARCEL else self._lanes.take(marshal.loads(payload))

    def _evaluate(self, form: int, payload: Any) -> Any:
        if form == POSITIONAL:
            function, args = payload if type(payload) is tuple else marshal.loads(payload)
            return self._functions[function](*args)
        if form == commands.WITH_REFS:
            function, args, kwargs = marshal.loads(payload)
            args = [resolve(arg[0]) if type(arg) is tuple else unflatten(arg, payload) for arg in args]
        else:
            function, args, kwargs = load(self._block(form, payload))
        return (self._functions[function] if type(function) is int else function)(*args, **kwargs)

    def _send(self, form: int, number: int, payload: Payload) -> None:
        try:
            self._evaluate(form, payload)
        except BaseException as error:
            self._report_unnamed(number, error)

    def _call(self, form: int, number: int, payload: Payload) -> None:
        try:
            held[number] = self._evaluate(form, payload)
        except BaseException as error:
            spoiled[number] = self._report(number, error)

    def _offer(self, form: int, number: int, payload: Payload) -> None:
        self._call(form, number, payload)
        self._eager_until = number + _EAGER_COMMANDS
        if number in held and (not self._standing.rank or type(held[number]) not in _TINY):
            self._replier.offer(number, held[number])

    def _scatter(self, form: int, number: int, payload: Payload) -> None:
        transfer, parcels = marshal.loads(payload)
        try:
            held[number] = load(parcels.get(self._standing.rank) or self._lanes.take(transfer))
        except BaseException as error:
            spoiled[number] = self._report(number, error)

    def _define(self, form: int, number: int, payload: Payload) -> None:
        block = self._block(form, payload)

        def first_call(*args: Any, **kwargs: Any) -> Any:
            # Loading late makes a failed import the error of the command that needed it.
            function = self._functions[number] = load(block)
            return function(*args, **kwargs)

        self._functions[number] = first_call

    def _free(self, form: int, number: int, payload: Payload) -> None:
        for command in marshal.loads(payload):
            held.pop(command, None)
            self._functions.pop(command, None)
            if spoiled.pop(command, None):
                self._replier.release(command)

    def _fetch(self, form: int, number: int, payload: Payload) -> None:
        if self._is_herald and number > self._eager_until and not self._standing.board.head[WATCHED]:
            # Whoever gathers has slept for long, and takes as long to wake as the reply does to write.
            self._replier.ring()
        fetch, command, rank = marshal.loads(payload)
        if (rank is None or rank == self._standing.rank) and command in held:
            try:
                prepared = self._replier.prepare(held[command])
            except BaseException as error:
                self._replier.failure(commands.NO_VALUE, fetch, self._describe(command, error))
            else:
                self._replier.value(fetch, prepared)
        self._acknowledge(number)

    def _acknowledge(self, number: int) -> None:
        """The last worker to get here rings, so that a host answers once. A subset has no known last."""
        standing = self._standing
        standing.finish(number)
        self._eager_until = number + _EAGER_COMMANDS
        if not standing.board.head[WATCHED] and (standing.targets or standing.done.reached(number, 0)):
            self._replier.ring()
        if self._crowded and self._met_in != (met_in := standing.words[ENTERED_IN]):
            # A neighbour on this processor may be one step short of the answer that somebody waits for.
            self._met_in = met_in
            standing.done.reached(number, YIELD_NS)

    def _subset(self, form: int, number: int, payload: Payload) -> None:
        standing, width = self._standing, self._mask_bytes
        if payload[standing.rank >> 3] >> (standing.rank & 7) & 1:
            mask = payload[:width]
            standing.targets = _ranks_in(mask if type(mask) is bytes else bytes(mask))
            self._handlers[payload[width]](form, number, payload[width + 1 :])
            standing.targets = None

    def _describe(self, number: int, error: BaseException) -> Failure:
        standing = self._standing
        standing.end_if_forked(error.code if isinstance(error, SystemExit) and type(error.code) is int else 1)
        if isinstance(error, SessionEnded) and error.generation == standing.spec.generation:
            # The store's client can hear of the end before the relay does. That is no error of the command.
            standing.end(Cause.behind(error))
        if isinstance(error, commands.Poisoned):
            return Failure(standing.rank, number, error.failure.root, error.failure.traceback)
        frames = error.__traceback__
        while frames and frames.tb_frame.f_code.co_filename == __file__:
            frames = frames.tb_next
        text = "".join(traceback.format_exception(type(error), error, frames))
        if frames and frames.tb_frame.f_code is load.__code__:
            if isinstance(error, ImportError):
                text += _IMPORT_REMEDY
            elif isinstance(error, AttributeError) and "'__main__'" in str(error):
                text += _SCRIPT_REMEDY
        return Failure(standing.rank, number, number, clip(text))

    def _report(self, number: int, error: BaseException) -> Failure:
        failure = self._describe(number, error)
        self._standing.tell(failure)
        self._replier.failure(commands.FAILURE, number, failure)
        return failure

    def _report_unnamed(self, number: int, error: BaseException) -> None:
        self._report(number, error)
        self._replier.release(number)


@functools.lru_cache(1024)
def _ranks_in(mask: bytes) -> frozenset[int]:
    return frozenset(rank for rank in range(8 * len(mask)) if mask[rank >> 3] >> (rank & 7) & 1)
