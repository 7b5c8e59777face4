"""Where user code enters the collectives: who may, what an interruption does, and kept groups."""

from __future__ import annotations

import functools
import inspect
import weakref
from collections.abc import Callable, Iterable
from typing import Any, ParamSpec, TypeVar

from oarlock._collectives.communicator import break_off
from oarlock._collectives.context import Context, current, current_health, this_worker
from oarlock._collectives.group import Group
from oarlock._collectives.held_signals import holding_signals
from oarlock._collectives.permits import call_as_guest
from oarlock._compat.torch_autograd import context_of_backward
from oarlock._health.status_table import RUNS_ALONE
from oarlock._native import current_permit, repeat_allreduce

_P = ParamSpec("_P")
_T = TypeVar("_T")


def communicating(operation: Callable[_P, _T]) -> Callable[_P, _T]:
    """For every public collective, send and receive. This must be the outermost frame."""
    return holding_signals(operation, _as_guest, _end_if_interrupted)


def communicating_for_torch(operation: Callable[_P, _T]) -> Callable[_P, _T]:
    """The same, except that a script may go on after a handler's error, as it may with gloo."""
    return holding_signals(operation, _as_guest, _end_unless_a_script)


def communicating_allreduce(operation: Callable[_P, _T]) -> Callable[_P, _T]:
    """A sum like an earlier one skips `operation`'s frames, which a worker that shares its core runs cold."""
    return holding_signals(operation, _as_guest, _end_if_interrupted, repeat_allreduce)


def _as_guest(operation: Callable[..., _T], args: Any, named: Any) -> _T:
    if current_permit.get(None) is None:
        variables = context_of_backward()
        if variables.get(current_permit) is not None:
            return variables.run(lambda: _as_guest(operation, args, named))
    return call_as_guest(current_health(), operation, args, named)


def _end_if_interrupted(name: str, error: BaseException) -> None:
    """The caller could not tell whether its call had taken effect.

    Going on could lose a message, and trying again could meet the others' next collective.
    """
    if (health := current_health()).is_original:
        break_off(health, f"{name}, in which a signal handler raised", error)


def _end_unless_a_script(name: str, error: BaseException) -> None:
    if not this_worker().health.words[RUNS_ALONE]:
        _end_if_interrupted(name, error)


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

    return communicating(call)


for _name, _method in inspect.getmembers(Group, inspect.isfunction):
    if not _name.startswith("_"):
        setattr(GroupHandle, _name, _on_callers_stream(_method))
