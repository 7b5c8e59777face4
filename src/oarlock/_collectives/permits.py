"""Communication belongs to a running command, since its number is all that pairs one rank's with another's.

Each command has a permit, in a context variable. Tasks inherit it, and _worker/stream_threads.py passes it on
to threads and pool jobs. It names the stream to use, and expires when the command ends.

A *guest* is a call on another thread than the command's. It announces itself and then looks at the permit,
while the command expires the permit and then looks for guests. So each guest is refused, or is waited for.
See journal/communication-belongs-to-a-command.md.
"""

from __future__ import annotations

import logging
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NoReturn, TypeVar

from oarlock._health.stream_health import StreamHealth
from oarlock._health.thread_waits import BRIEF_POLLS, POLL_S, waiting_for
from oarlock._native import Permit, current_permit, expire_permit, is_in_command
from oarlock.errors import CollectiveMismatch

_T = TypeVar("_T")
_FEW_POLLS = 10
"""For a program whose jobs have never communicated, so that its bad requests stay cheap."""
_SHOWN_FRAMES = 8
_REMEDY = (
    "Finish such work before its command ends. To hand work to a thread or to a lasting task, pass "
    "`contextvars.copy_context()` with it, and call it through that context's `run`. "
    "Or make a lasting loop a command on its own stream"
)

is_inherited = ContextVar("oarlock_permit_is_inherited", default=False)
"""Whether the permit came with the thread, and not with the work, which may then be any stream's."""
_guests: list[tuple[Permit, int]] = []
"""With their threads."""
_has_had_guests = False
live_jobs = weakref.WeakValueDictionary[int, Any]()
"""Threads' and pools' unfinished work, by id. Each has a `permit`."""


def call_as_guest(health: StreamHealth, operation: Callable[..., _T], args: Any, named: Any) -> _T:
    """Calls `operation`, or refuses to. `health` is the caller's stream, or any if it has no permit."""
    global _has_had_guests
    if (permit := current_permit.get(None)) is None:
        _refuse(health, operation, "from a thread or task that no command started")
    is_nested = (guest := (permit, threading.get_ident())) in _guests
    permit.has_guests = _has_had_guests = True
    _guests.append(guest)
    try:
        if not is_nested or permit.command != health.command:
            _check(permit, operation)
        return operation(*args, **named)
    finally:
        _guests.remove(guest)


def finish_call(permit: Permit | None, task: Callable[[], None]) -> None:
    """Runs the rest of a nonblocking call that `permit` let in, with its callbacks, on any thread."""
    if permit is None or (is_in_command() and permit is current_permit.get(None)):
        return task()
    undo = current_permit.set(permit)
    _guests.append(guest := (permit, threading.get_ident()))
    try:
        task()
    finally:
        _guests.remove(guest)
        current_permit.reset(undo)


def note_failure() -> None:
    """For the command's thread. Once it returns, what the command has left behind gets an error."""
    if permit := current_permit.get():
        permit.has_failed = True
        if live_jobs and not permit.has_expired:
            _let_jobs_finish(permit)
    expire_permit()


def _let_jobs_finish(permit: Permit) -> None:
    """Ranks fail at different points of a job's collectives, but agree on where it ends or falls quiet."""
    health, quiet_polls = permit.health, 0
    deadline_s = time.monotonic() + health.spec.stall_timeout_s / 2
    while quiet_polls < (BRIEF_POLLS if _has_had_guests else _FEW_POLLS):
        if health.cause or time.monotonic() > deadline_s:
            break
        if not any(getattr(each(), "permit", None) is permit for each in live_jobs.valuerefs()):
            break
        permit.has_guests = any(not _waits_for_a_message(health, thread) for _, thread in _guests_of(permit))
        time.sleep(POLL_S)
        quiet_polls = 0 if permit.has_guests else quiet_polls + 1
    permit.has_guests = True


def _guests_of(permit: Permit | None) -> list[tuple[Permit, int]]:
    return [each for each in _guests[:] if each[0] is permit]


def end_command(health: StreamHealth) -> None:
    """For the command's thread. Returns once none of its calls could pass for a later command's."""
    has_guests, permit = expire_permit(), current_permit.get()
    if health.pending:
        health.pending()
    if has_guests:
        for guest in _guests_of(permit):
            with waiting_for(thread := guest[1]):
                while guest in _guests and not _waits_for_a_message(health, thread):
                    time.sleep(POLL_S)
                    health.check()
        if health.pending:
            health.pending()


def _waits_for_a_message(health: StreamHealth, thread: int) -> bool:
    """Then its call has its place on the link, as an `irecv` does, and the peer may need a later command."""
    wait = health.wait_of(thread)
    return bool(wait and wait.peers and not wait.entered)


def _check(permit: Permit, operation: Callable[..., Any]) -> None:
    if permit.has_expired:
        how = "failed" if (has_failed := permit.has_failed) else "ended"
        source = f"from a thread, job or task that command {permit.command} left running when it {how}"
        _refuse(permit.health, operation, source, only_raises=has_failed)
    if is_inherited.get() and permit.health.has_other_callers():
        _refuse(permit.health, operation, "from a thread that may be working for any of several streams")


def _refuse(
    health: StreamHealth, operation: Callable[..., Any], source: str, only_raises: bool = False
) -> NoReturn:
    """An error alone would end the thread, and leave waiting whoever needs it."""
    if not health.is_original:
        raise RuntimeError("a forked child of a worker cannot use a collective, send or recv")
    health.check()
    text = f"called {operation.__name__} {source}. Only a running command can communicate. {_REMEDY}"
    if only_raises:
        error = RuntimeError(f"rank {health.rank} {text}")
        logging.getLogger("oarlock").warning("%s", error)  # Perhaps nobody awaits the caller.
        raise error
    stack = "".join(traceback.format_stack(limit=_SHOWN_FRAMES)[:-2])
    health.fail(f"{text}. The call was at:\n{stack}", CollectiveMismatch)
