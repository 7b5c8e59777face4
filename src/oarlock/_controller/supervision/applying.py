"""Runs an update's functions on one session. Everything here blocks, and may never return."""

from __future__ import annotations

import asyncio
import inspect
import time
from collections.abc import Collection
from contextlib import nullcontext
from contextvars import ContextVar, copy_context
from typing import Any

from oarlock._controller.commands.batch import Batch
from oarlock._controller.commands.exclusive_and_busy import Block, Change
from oarlock._controller.session import Session
from oarlock._controller.supervision.blocks import has_been_inside
from oarlock._controller.supervision.kept_updates import Update, copied
from oarlock._controller.supervision.own_requests import (
    as_request,
    call_and_wait,
    changing_nothing,
    refuse_unrun,
)
from oarlock._controller.supervision.pool_jobs import lending_context, works_for_a_request
from oarlock._controller.supervision.replica import Pinned, Replica
from oarlock._controller.supervision.runs import Run
from oarlock._health.mismatch import BROKEN_CHANGE
from oarlock._os.threads import start_thread
from oarlock._protocol.commands import split_key
from oarlock.errors import CommandError, Refused

_SILENT_POLL_S, _LOOK_S, _GAP_S = 0.05, 0.001, 2.0
_NO_GAP = (
    "the update found no moment between steps, because tasks of one event loop keep opening them with a "
    "plain `with`, which cannot wait: write `async with session.step()` there"
)
_CAUGHT = "An update fails if any of its commands does. Catch an expected error inside its command."
applying: ContextVar[Update | None] = ContextVar("oarlock_applying", default=None)
"""The update whose function the caller is in."""


def repeat(update: Update, session: Session, value: object, pinned: Pinned) -> None:
    """On a session that has just been set up."""
    args = copy_context().run(_prepare, update, session, value, pinned) if update.preparation else None
    with pinned(session._generation, update):
        _apply(update, session, value, args or copied(update.args))


def prepare(run: Run, update: Update, replica: Replica[Any]) -> None:
    """Beside the session's requests."""
    with as_request(replica, run.gate):
        run.args = _prepare(update, replica.session, replica.value, replica.pinned)
    run.try_to("succeed")


def carry_out(run: Run, update: Update, replica: Replica[Any]) -> None:
    """On a session that takes no new requests."""
    session = replica.session
    args, run.args = run.args or copied(update.args), ()
    replica.blocks.note_update(session._streams.exclusive)
    block = Block()
    try:
        is_ready = not update.is_between_steps or _keep_requests_out(run, session, block)
        if is_ready and _await_earlier_commands(run, session) and run.try_to("begin"):
            # Between steps, only callers with its context can work for it.
            is_beside = update.is_between_steps
            with (
                lending_context() if is_beside else nullcontext(),
                replica.pinned(session._generation, update, is_anothers=lambda: is_beside),
            ):
                _apply(update, session, replica.value, args, is_beside)
            if not (update.serial or run.is_closed):  # Requests are still kept out, even between steps.
                update.record()
            run.try_to("succeed")
    finally:
        if run.has_succeeded or not run.has_begun:  # Otherwise they stay out until the session has ended.
            block.__exit__(None, None, None)


def _keep_requests_out(run: Run, session: Session, block: Block) -> bool:
    """First their new steps, and then all calls, until `block` or the run is closed before `fn` begins."""
    streams, check = session._streams, session._generation.check
    steps, passes, overdue = streams.steps, streams.steps.passes, time.monotonic() + _GAP_S
    steps.keep_out(lambda: block.is_open() and (run.has_begun or not run.is_closed) and not session.ending)
    if not _await_earlier_commands(run, session, steps.batches.copy()):
        return False
    while not (steps.is_clear() and streams.exclusive.enter(block, time.monotonic() + _LOOK_S, check)):
        if run.is_closed:
            return False
        if steps.passes > passes and time.monotonic() > overdue:
            raise Refused(_NO_GAP)
        time.sleep(_LOOK_S)
    return True


def _prepare(update: Update, session: Session, value: object, pinned: Pinned) -> tuple[object]:
    """Returns the arguments for `fn`."""

    def claim(_: object) -> Any:
        return update.claim if applying.get() is update or not works_for_a_request() else None

    assert update.preparation
    saves = session._streams.pusher.saves
    applying.set(update)
    saves.callers_claim = claim
    try:
        with (
            lending_context(),
            changing_nothing(),
            pinned(session._generation, update.preparation, is_anothers=works_for_a_request),
        ):
            return (call_and_wait(update.preparation.fn, session, value, *copied(update.args)),)
    finally:
        if saves.callers_claim is claim:  # The next update may have begun, if this one was given up.
            saves.callers_claim = lambda _: None


def _apply(
    update: Update, session: Session, value: object, args: tuple[object, ...], is_beside: bool = False
) -> None:
    """Blocks until the update's commands have finished. Raises if `fn`, or any command or task, fails."""
    streams, results = session._streams, session._generation.results
    earlier = dict(enumerate(each.number for each in streams.sequencers()))
    failures, exclusive, saves = results.failures, streams.exclusive, streams.pusher.saves

    def is_earlier(key: int) -> bool:
        stream, command = split_key(key)
        return command <= earlier.get(stream, 0)

    def is_anothers(key: int) -> bool:
        # A request may have left its block, and now be waiting for the commands that it issued there.
        return is_earlier(key) != (has_been_inside() and applying.get() is not update)

    async def finish(work: Any) -> object:
        while inspect.iscoroutine(work) or (asyncio.isfuture(work) and not work.cancelled()):
            work = await work
        await change.tasks.wait()
        return work

    def call() -> None:
        applying.set(update)
        with change:
            returned = update.fn(value, *args)
            refuse_unrun(asyncio.run(finish(returned)) if inspect.iscoroutine(returned) else returned)

    # These stay if this raises, since the session is then ended.
    failures.is_anothers, change = is_anothers, Change(exclusive.make_one_change, covers_all=True)
    exclusive.is_refused = False
    saves.callers_claim = lambda _: None if is_beside and applying.get() is not update else update.claim
    copy_context().run(call)
    exclusive.is_refused, saves.callers_claim = True, lambda _: None
    streams.fetches.drain(streams.sequencers())
    session._generation.check()
    with results.lock:
        failed = failures.by_key | failures.unseen
    if own := [key for key in failed if not is_earlier(key)]:
        try:
            streams.fetches.raise_error(failed[min(own)])
        except CommandError as error:
            error.add_note(_CAUGHT)
            raise
    if exclusive.has_half_a_change():  # `fn` has caught what broke off a block, or a thread is late.
        raise BROKEN_CHANGE.error(session.generation)
    failures.is_anothers = None


def _await_earlier_commands(run: Run, session: Session, steps: Collection[Batch] = ()) -> bool:
    """Those of `steps` too, which are still open. Returns False as soon as the run is closed."""

    def drain() -> None:
        try:
            while any(each.is_held for each in steps) and not session.ending:
                time.sleep(_LOOK_S)
            session._streams.fetches.drain(session._streams.sequencers())
        except BaseException as error:
            errors.append(error)
        run.awaits_commands = False
        run.news.put(None)

    errors: list[BaseException] = []
    run.awaits_commands = True
    start_thread("oarlock-update", drain)
    if not run.is_closed:
        run.news.get()
    # A session that is idle has nothing to wait for, even if it is about to be lost.
    while session._is_suspect() and not (run.is_closed or session.ending):
        time.sleep(_SILENT_POLL_S)
    session._generation.check()
    if errors:
        raise errors[0]
    return not run.is_closed
