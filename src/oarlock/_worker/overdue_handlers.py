"""Runs a script's handler for a request to stop beside the call that has held it up for too long.

Only running a handler shows whether it saves at once, or needs its step to finish. No `out` is half written
meanwhile (_collectives/fills.py). The call goes on if the handler returns, and has left its arrays alone.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import signal
from array import ArrayType
from types import FunctionType, ModuleType
from typing import Any, NoReturn

import numpy as np
from xxhash import xxh3_128_digest

from oarlock._codec.tensors import is_tensor
from oarlock._collectives import held_signals
from oarlock._collectives.buffers import as_array
from oarlock._collectives.context import current_health
from oarlock._collectives.fills import is_filling, is_main_thread
from oarlock._compat.signals import REQUESTS_TO_STOP, for_main_thread
from oarlock._protocol.timing import SCRIPT_EXIT_S
from oarlock.errors import WorkerStuck

_MOST_HELD_S = SCRIPT_EXIT_S / 2
"""A script that was told to stop has the other half of its time to save."""


def run_overdue_handler() -> None:
    """From any thread."""
    if _overdue():
        _run_on_main_thread()


def _overdue() -> int:
    return min(held_signals.held_longer_than(_MOST_HELD_S) & REQUESTS_TO_STOP, default=0)


def _run_beside_the_call() -> None:
    def give_up(what: str) -> NoReturn:
        text = f"still waited for other ranks {_MOST_HELD_S:g} s after it got {signal.Signals(number).name}"
        health.fail(f"{text}, and its handler {what}", WorkerStuck)

    def refuse_call() -> None:
        if is_main_thread():
            give_up("needed them too: do that after the step")

    number, calls, health = _overdue(), held_signals.calls_under_way(), current_health()
    if not (number and calls) or is_filling() or health.cause:
        return
    handler = held_signals.take_held(number)
    before = _digests(
        arrays := _operands([(each.f_locals["args"], each.f_locals["named"]) for each in calls])
    )
    try:
        held_signals.before_a_call.append(refuse_call)
        held_signals.run_handler(handler, number, calls[-1])
    except BaseException as error:
        held_signals.hold(functools.partial(_raise, error), number)  # The call's own code must not catch it.
        give_up(f"raised {type(error).__name__}")
    finally:
        held_signals.before_a_call.clear()
    if _digests(arrays) != before:
        give_up("changed an array of that call: do that after the step")
    health.check()


_run_on_main_thread = for_main_thread(_run_beside_the_call)


def _raise(error: BaseException, *_: object) -> NoReturn:
    raise error


def _operands(arguments: list[Any]) -> list[Any]:
    """At any depth. An object of the runtime, such as an asynchronous operation, names its `operands`."""
    found, seen = [], {}
    while arguments:
        if id(each := arguments.pop()) in seen or isinstance(each, type | ModuleType):
            continue
        seen[id(each)] = each
        if is_tensor(each) or isinstance(each, np.ndarray | bytearray | memoryview | ArrayType):
            found.append(each)
        elif isinstance(each, FunctionType):
            arguments += each.__closure__ or ()
        elif type(each).__module__.startswith("oarlock."):
            arguments.append(getattr(each, "operands", None))
        else:
            arguments += gc.get_referents(each)
    return found


def _digests(arrays: list[Any]) -> list[bytes]:
    found = []
    for each in arrays:
        with contextlib.suppress(TypeError, RuntimeError):  # A call copies such a tensor, or refuses it.
            found.append(xxh3_128_digest(as_array(each).tobytes()))
    return found
