"""Keeps the backend's operations in torch's registry for as long as `wait_tensor` needs them.

Torch removes an entry only in `wait_tensor`. So the result of a functional collective that nobody uses, as
on all ranks but the one that is fetched, would stay for ever.

`wait_tensor` takes every entry for that memory, and whoever calls it next finds nothing to wait for. So a
result must never be removed once its memory may be in use for another operation.
"""

from __future__ import annotations

import threading
import weakref
from typing import Any

from oarlock._compat.threads import all_threads
from oarlock._compat.torch_distributed import WorkRegistry

_registry = WorkRegistry()
_graph_inputs: dict[Any, list[Any]] = {}
"""The tensors of each eager operation that `wait_tensor` knows of, and that nobody has waited for."""
_unclaimed = weakref.WeakValueDictionary[int, Any]()
"""The collectives for which no wait has returned. The registry may be all that keeps one alive."""
_releasing = threading.RLock()
"""Keeps a collective from entering the registry between a look at `_unclaimed` and the removals."""


def show_to_graphs(work: Any, tensors: list[Any]) -> Any:
    """Inside `allow_inflight_collective_as_graph_input_ctx`, has `wait_tensor` wait for `work`."""
    if _registry.wants_eager_operations():
        _graph_inputs[work] = dense = [tensor for tensor in tensors if not tensor.is_sparse]
        for tensor in dense:
            _registry.add(tensor, work)
    return work


def release_unused() -> None:
    """Only while none is under way, since it may share memory with one that has succeeded.

    Another thread's are left to it, since it may be about to reuse their memory with gloo.
    """
    if not (_unclaimed and _registry.size()):
        return
    with _releasing:
        works = [work for each in _unclaimed.valuerefs() if (work := each())]
        for work in works if all(each.has_succeeded for each in works) else ():
            if not _is_another_live_thread(work.starter):
                _unclaimed.pop(id(work), None)
                _graph_inputs.pop(work, None)
                _remove(work.result())


def _is_another_live_thread(ident: int) -> bool:
    return ident != threading.get_ident() and any(each.ident == ident for each in all_threads())


def note_started(collective: Any) -> None:
    with _releasing:
        _unclaimed[id(collective)] = collective


def unfinished_results() -> list[Any]:
    """The tensors that asynchronous collectives have yet to fill."""
    works = [work for each in _unclaimed.valuerefs() if (work := each()) and not work.request.done]
    return [tensor for work in works for tensor in work.result()]


def note_waited(work: Any) -> None:
    _unclaimed.pop(id(work), None)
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
