"""Guesses whether a signal's handler only sets a flag and logs, where no rank can run it to find out.

A wrong yes waits for a stuck rank, as gloo does. A wrong no fails the call that waits for a late one.
"""

from __future__ import annotations

from functools import partial
from inspect import getattr_static
from types import FunctionType, MethodType

from oarlock._compat.bytecode import callees

_LOGS = {"print", "debug", "info", "warning", "error", "critical", "log", "getLogger"}
_FOR_MESSAGES = {"format", "str", "Signals", "strsignal", "get_rank", "getpid", "time", "monotonic"}
_HARMLESS = {"set", "append", "add", *_LOGS, *_FOR_MESSAGES}
_OUTPUT = "sys.stdout.", "sys.stderr."
_MOST_NESTED_HELPERS = 3


def only_sets_a_flag(handler: object) -> bool:
    if type(handler) is partial:
        return only_sets_a_flag(handler.func)
    if type(handler) is MethodType:
        return _is_harmless(handler.__func__, handler.__self__, 0)
    if type(handler) is FunctionType:
        return _is_harmless(handler, None, 0)
    return _is_harmless(getattr_static(handler, "__call__", None), handler, 0)


def _is_harmless(function: object, owner: object, depth: int) -> bool:
    """Its global functions and its owner's methods are judged by their code, and the rest by their names."""
    if type(function) is not FunctionType or depth > _MOST_NESTED_HELPERS:
        return False
    for callee in callees(function.__code__):
        receiver, dot, name = callee.rpartition(".")
        is_own = owner is not None and (receiver,) == function.__code__.co_varnames[:1]
        helper = (
            getattr_static(owner, name, None) if is_own else None if dot else function.__globals__.get(name)
        )
        is_imported = not dot and getattr(helper, "__globals__", None) is not function.__globals__
        if type(helper) is FunctionType and not (is_imported and name in _HARMLESS):
            if not _is_harmless(helper, owner if is_own else None, depth + 1):
                return False
        elif name not in _HARMLESS and not callee.startswith(_OUTPUT):
            return False
    return True
