"""Where user code enters the collectives: the groups that it keeps, and what an interruption does."""

from __future__ import annotations

import functools
import inspect
import itertools
import signal
import traceback
import weakref
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any, ParamSpec, TypeVar

from oarlock._collectives.communicator import break_off
from oarlock._collectives.context import Context, current, current_health
from oarlock._collectives.group import Group

_P = ParamSpec("_P")
_T = TypeVar("_T")


def uninterrupted(operation: Callable[_P, _T]) -> Callable[_P, _T]:
    """Ends the generation if a signal handler raises anywhere in `operation`.

    The caller could not tell whether it had taken effect. Going on could lose a message, and trying again
    could meet the others' next collective. This must be the outermost frame, so that none is left uncovered.
    """

    @functools.wraps(operation)
    def call(*args: _P.args, **kwargs: _P.kwargs) -> _T:
        try:
            return operation(*args, **kwargs)
        except BaseException as error:
            if _is_from_signal_handler(error) and (health := current_health()).is_original:
                break_off(health, f"{operation.__name__}, in which a signal handler raised", error)
            raise

    return call


def _is_from_signal_handler(error: BaseException) -> bool:
    """A handler is known by being installed or, if it has removed itself, by its arguments."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    if isinstance(error, KeyboardInterrupt) or _installed_handlers() & {frame.f_code for frame in frames}:
        return True
    return any(
        type(number) is int and interrupted is caller
        for caller, frame in itertools.pairwise(frames)
        for number, interrupted in itertools.pairwise(_arguments(frame))
    )


def _installed_handlers() -> set[object]:
    """The code with which each one starts."""
    found = set()
    for handler in filter(callable, map(signal.getsignal, signal.valid_signals())):
        while isinstance(handler, functools.partial):
            handler = handler.func
        found.add(getattr(handler, "__code__", None) or getattr(type(handler).__call__, "__code__", None))
    return found


def _arguments(frame: FrameType) -> list[object]:
    names, rest, _, values = inspect.getargvalues(frame)
    more = values.get(rest or "")
    return [*map(values.get, names), *(more if type(more) is tuple else ())]


class GroupHandle(Group):
    """What `oarlock.group` returns. Streams share it, so each call goes to its own stream's group."""

    def __init__(self, group: Group) -> None:
        self.ranks, self.rank, self.size = group.ranks, group.rank, group.size
        self._groups: dict[Context, Group] = {}

    def _resolve(self) -> Group:
        if (group := self._groups.get(context := current())) is None:
            group = self._groups[context] = context.group(self.ranks)
        return group


_handles = weakref.WeakValueDictionary[tuple[int, ...], GroupHandle]()


def handle_for(ranks: Iterable[int]) -> GroupHandle:
    group = (context := current()).group(ranks)
    handle = _handles.get(group.ranks) or _handles.setdefault(group.ranks, GroupHandle(group))
    handle._groups[context] = group
    return handle


def _on_callers_stream(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(self: GroupHandle, *args: Any, **kwargs: Any) -> Any:
        return method(self._resolve(), *args, **kwargs)

    return uninterrupted(call)


for _name, _method in inspect.getmembers(Group, inspect.isfunction):
    if not _name.startswith("_"):
        setattr(GroupHandle, _name, _on_callers_stream(_method))
