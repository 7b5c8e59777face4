"""The handles that the backend's operations return, as `torch.distributed.Work`."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from oarlock._collectives.communicator import break_off
from oarlock._collectives.context import Context, current_health
from oarlock._collectives.fills import fill, is_in_handler
from oarlock._collectives.held_signals import holding_signals
from oarlock._collectives.nonblocking import Request, waiting_with_timeout
from oarlock._collectives.p2p import PointToPoint, Transfer
from oarlock._compat.torch_compiler import hide_from_compiler
from oarlock._protocol.timing import PING_S
from oarlock._torch import work_registry
from oarlock._torch.futures import new_future
from oarlock.errors import CollectiveRefused


class Finished(dist.Work):  # type: ignore[misc]
    """An operation that blocked until it had filled `results`."""

    def __init__(self, results: list[Any]) -> None:
        super().__init__()
        self._results = results

    def wait(self, timeout: timedelta | None = None) -> bool:
        return True

    def is_completed(self) -> bool:
        return True

    def is_success(self) -> bool:
        return True

    def result(self) -> list[Any]:
        return self._results

    def get_future(self) -> Any:
        future = torch.futures.Future()
        future.set_result(self._results)
        return future


class CollectiveWork(dist.Work):  # type: ignore[misc]
    """A collective in its stream's queue. `results` are the tensors that it fills."""

    def __init__(self, context: Context, collective: Callable[[], object], results: list[Any]) -> None:
        super().__init__()
        self._queue, self._health, self._results = context.queue, context.health, results
        self._finished, self._finishing = False, threading.Lock()
        self._error: BaseException | None = None
        self._settled_by_task: Any = None
        self._future: Any = None
        self.operands: object = collective
        self.starter = threading.get_ident()
        work_registry.release_unused()
        self.request = self._queue.submit(lambda: self._run(collective))
        work_registry.note_started(self)

    def _run(self, collective: Callable[[], object]) -> None:
        try:
            try:
                collective()
            except CollectiveRefused as refusal:
                self._health.unheard.append(refusal)
                raise
            except BaseException as error:  # Nobody may ever look, and the next one must not take its place.
                break_off(self._health, "an asynchronous collective", error)
        except BaseException as error:
            self._error = error
        with self._finishing:
            self._finished, self.operands, future = True, None, self._settled_by_task
        if future:
            self._settle(future)

    def _settle(self, future: Any) -> None:
        if self._error is None:
            future.set_result(self._results)
        else:
            future.set_exception(
                self._error if isinstance(self._error, Exception) else RuntimeError(self._error)
            )

    @holding_signals
    def wait(self, timeout: timedelta | None = None) -> bool:
        """As with gloo, the callbacks of its future have then run too."""
        self._queue.driver.note_wait(self.request)
        if not self.request.done:
            _wait(self._queue.wait, self.request, timeout)
        if self._error is not None:
            with contextlib.suppress(ValueError):
                self._health.unheard.remove(self._error)
            raise self._error
        if not self._finished:
            self._health.check()  # It may have been broken off before it began.
            raise RuntimeError("a finalizer cannot wait for the collective that it has interrupted")
        work_registry.note_waited(self)
        return True

    @property
    def has_succeeded(self) -> bool:
        return self.request.done and self._finished and self._error is None

    def is_completed(self) -> bool:
        if self._queue.is_running_here:
            return self._finished
        self._queue.driver.wake()
        if is_in_handler():  # The tensors are filled only while that waits.
            self.request.sleep(PING_S)
        return self.request.done

    def is_success(self) -> bool:
        return self._error is None

    def exception(self) -> BaseException | None:
        return self._error

    def result(self) -> list[Any]:
        return self._results

    def get_future(self) -> Any:
        with self._finishing:
            if self._future is None:
                self._settled_by_task, self._future = new_future(self._queue)
                if self._finished:
                    self._settle(self._settled_by_task)
        self._queue.driver.wake()  # Whoever waits for a future does so without calling us.
        return self._future


class TransferWork(dist.Work):  # type: ignore[misc]
    """An `isend`, or an `irecv` whose wait may copy to `into`. `ranks` are the members' in the session."""

    def __init__(
        self, p2p: PointToPoint, transfer: Transfer, ranks: list[int], into: np.ndarray | None
    ) -> None:
        super().__init__()
        self._p2p, self._transfer, self._ranks, self._into = p2p, transfer, ranks, into
        self.operands = transfer.buffer if transfer.is_send else None

    @holding_signals
    def wait(self, timeout: timedelta | None = None) -> bool:
        _wait(self._p2p.wait, self._transfer, timeout)
        if (into := self._into) is not None:
            fill([(self._transfer.buffer.reshape(into.shape), into)], current_health())
            self._into = None
        work_registry.note_waited(self)
        return True

    def is_completed(self) -> bool:
        return self._transfer.done and self.wait()

    def is_success(self) -> bool:
        return True

    def _source_rank(self) -> int:
        return self._ranks.index(self._transfer.peers[0])

    source_rank = _source_rank


class BlockWork(dist.Work):  # type: ignore[misc]
    """All the operations of a coalescing block."""

    def __init__(self, works: list[Any]) -> None:
        super().__init__()
        self._works = self.operands = works

    @holding_signals
    def wait(self, timeout: timedelta | None = None) -> bool:
        return all(work.wait(timeout) for work in self._works)

    def is_completed(self) -> bool:
        return all(work.is_completed() for work in self._works)

    def is_success(self) -> bool:
        return all(work.is_success() for work in self._works)


hide_from_compiler(Finished, CollectiveWork, TransferWork, BlockWork)


def _wait(wait: Callable[..., bool], request: Request, timeout: timedelta | None) -> None:
    """Torch's "no timeout" is zero."""
    if not timeout:
        wait(request)
        return
    try:
        waiting_with_timeout.add(threading.get_ident())
        if not wait(request, timeout.total_seconds()):
            raise RuntimeError(
                f"Operation timed out after {timeout}. It goes on, and can be waited for again"
            )
    finally:
        waiting_with_timeout.discard(threading.get_ident())
