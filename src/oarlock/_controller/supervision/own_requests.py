"""Runs a function of the program's beside a session's requests, as one of them: a `check` or a `prepare`."""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._controller.commands.refs import Ref
from oarlock._controller.commands.sequencer import step_of_entry
from oarlock._controller.session import Session
from oarlock._controller.supervision.blocks import Gate, note_inside
from oarlock._controller.supervision.replica import Replica
from oarlock._protocol.commands import CHANGES_NOTHING
from oarlock.errors import CommandError

_numbers = itertools.count(1)
_DEPTH = 6
"""How far into a result its refs are looked for."""


@contextlib.contextmanager
def as_request(replica: Replica[Any], gate: Gate) -> Iterator[None]:
    """The scheduler has added `gate` to the blocks. If it closes that, the next update refuses the caller."""
    try:
        note_inside(gate)
        replica.blocks.note_caller(gate, replica.session._streams.exclusive)
        yield
    finally:
        gate.end(None)


@contextlib.contextmanager
def changing_nothing() -> Iterator[None]:
    """A call of the caller's that fails on only some workers then ends nothing, and refuses no request."""
    token = step_of_entry.set(CHANGES_NOTHING | next(_numbers))
    try:
        yield
    finally:
        step_of_entry.reset(token)


def call_and_wait(fn: Callable[..., object], session: Session, state: object, *args: object) -> object:
    """Returns once the refs in its result have their values. Raises the first error, and reads the rest.

    Requests' commands come between its own, so a `sync` would raise their errors.
    """

    async def finish(work: Any) -> object:
        while inspect.isawaitable(work):
            work = await work
        return work

    returned = fn(state, *args)
    returned = asyncio.run(finish(returned)) if inspect.isawaitable(returned) else returned
    refuse_unrun(returned)
    with changing_nothing():
        _await_refs(returned, session, state)
    return returned


def _await_refs(returned: object, session: Session, state: object) -> None:
    by_holders: dict[tuple[int, ...], list[Ref]] = {}
    for ref in _refs_in(returned, {id(state), id(session)}, _DEPTH):
        if ref.queue.generation is session._generation:
            by_holders.setdefault(tuple(ref.holders.order), []).append(ref)
    errors = []
    for ranks, refs in by_holders.items():
        holders = session if len(ranks) == len(session.members) else session.on(ranks)
        try:
            holders.call(_ignore, *refs).get()
        except CommandError as error:
            errors.append(error)
            for ref in refs:
                with contextlib.suppress(CommandError):
                    holders.call(_ignore, ref).get()
    if errors:
        raise errors[0]


def _ignore(*_: object) -> None:
    pass


def _refs_in(value: object, seen: set[int], depth: int) -> Iterator[Ref]:
    if id(value) in seen or isinstance(value, type | Session) or inspect.ismodule(value):
        return
    seen.add(id(value))
    if isinstance(value, Ref):
        yield value
    elif depth:
        for part in _parts_of(value):
            yield from _refs_in(part, seen, depth - 1)


def _parts_of(value: object) -> list[object]:
    if isinstance(value, list | tuple | set | frozenset):
        return list(value)
    if isinstance(value, dict):
        return list(value.values())
    try:
        state: Any = object.__getstate__(value)  # Its attributes and slots, whatever its class defines.
    except TypeError:
        return []
    return [
        part for each in (state if isinstance(state, tuple) else [state]) if each for part in each.values()
    ]


def refuse_unrun(returned: object) -> None:
    for each in returned if isinstance(returned, list | tuple) else [returned]:
        if (inspect.iscoroutine(each) and inspect.getcoroutinestate(each) == inspect.CORO_CREATED) or (
            inspect.isgenerator(each) and inspect.getgeneratorstate(each) == inspect.GEN_CREATED
        ):
            each.close()
            raise TypeError(f"the function returned {each!r}, which has not run: run it in there")
