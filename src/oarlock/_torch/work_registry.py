"""Keeps the backend's operations in torch's registry for as long as `wait_tensor` needs them.

Torch removes an entry only in `wait_tensor`. So the result of a functional collective that nobody uses, as
on all ranks but the one that is fetched, would stay for ever.
"""

from __future__ import annotations

import weakref
from collections import deque
from typing import Any

from oarlock._compat.torch_distributed import WorkRegistry

_registry = WorkRegistry()
_graph_inputs: dict[Any, list[Any]] = {}
"""The tensors of each eager operation that `wait_tensor` knows of, and that nobody has waited for."""
_started = deque[weakref.ref[Any]]()
"""Collectives, oldest first. The registry may be all that keeps one alive."""


def show_to_graphs(work: Any, tensors: list[Any]) -> Any:
    """Inside `allow_inflight_collective_as_graph_input_ctx`, has `wait_tensor` wait for `work`."""
    if _registry.wants_eager_operations():
        _graph_inputs[work] = dense = [tensor for tensor in tensors if not tensor.is_sparse]
        for tensor in dense:
            _registry.add(tensor, work)
    return work


def note_started(collective: Any) -> None:
    """Also lets go of the earlier ones that have succeeded, and that nobody has waited for."""
    while oldest := _take_oldest():
        if (work := oldest()) and not work.is_claimed:
            if not work.has_succeeded:
                _started.appendleft(oldest)
                break
            if _registry.size():
                _graph_inputs.pop(work, None)
                _remove(work.result())
    _started.append(weakref.ref(collective))


def _take_oldest() -> weakref.ref[Any] | None:
    try:
        return _started.popleft()
    except IndexError:
        return None


def note_waited(work: Any) -> None:
    if _graph_inputs:
        _remove(_graph_inputs.pop(work, []))


def _remove(tensors: list[Any]) -> None:
    """That waits for every operation on the same memory, so it is left to the last one."""
    for tensor in tensors:
        others = (each for tensors in list(_graph_inputs.values()) for each in tensors)
        if not tensor.is_sparse and not any(
            each.untyped_storage() is tensor.untyped_storage() for each in others
        ):
            _registry.remove(tensor)
