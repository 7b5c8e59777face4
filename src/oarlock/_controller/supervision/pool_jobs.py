"""Tells an update's work from a request's, while both use one session and perhaps one thread pool.

A pool's job belongs to whoever submitted it, whatever its thread did before.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar, copy_context
from functools import partial
from typing import Any

from oarlock._compat.task_watch import job_wrappers
from oarlock._controller.commands.own_tasks import watch_jobs
from oarlock._controller.supervision.blocks import callers_gates

_lenders: set[object] = set()
_lender: ContextVar[object] = ContextVar("oarlock_lender", default=None)
_is_requests_job = ContextVar("oarlock_is_requests_job", default=False)


@contextlib.contextmanager
def lending_context() -> Iterator[None]:
    """The jobs that the caller submits in this block run in copies of its context."""
    watch_jobs()
    _lender.set(lender := object())
    _lenders.add(lender)
    try:
        yield
    finally:
        _lenders.discard(lender)


def works_for_a_request() -> bool:
    """For a caller that lacks the update's context. If this cannot be shown, it may work for the update."""
    return _is_requests_job.get() or bool(callers_gates())


def _for_a_request(job: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    token = _is_requests_job.set(True)
    try:
        return job(*arguments, **options)
    finally:
        _is_requests_job.reset(token)


def _wrap(job: Callable[..., Any]) -> Callable[..., Any]:
    if _lender.get() in _lenders:
        return partial(copy_context().run, job)
    return partial(_for_a_request, job) if _lenders and works_for_a_request() else job


job_wrappers.append(_wrap)
