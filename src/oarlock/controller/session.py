"""The session: one generation of workers, and everything that a controller program can ask of it.

Whatever needs NumPy is imported late, so that it loads while a local session's agent does.
"""

from __future__ import annotations

import atexit
import contextlib
import logging
import math
import numbers
import operator
import os
import secrets
import sys
import threading
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import TYPE_CHECKING, Any, NoReturn, Self, get_args

from oarlock._native import marshal_call
from oarlock.controller.hosts import Hosts
from oarlock.controller.placement import FleetPlacement, LocalPlacement, Placement
from oarlock.errors import HostLost, SessionEnded
from oarlock.membership.commands import CALL, INLINE_BYTES, POSITIONAL, SEND
from oarlock.membership.messages import MemberStatus, Spec, Transport
from oarlock.membership.timing import DEFAULT_STALL_S, KILL_AFTER_S
from oarlock.wire.locks import interruptible

if TYPE_CHECKING:
    from oarlock.controller import checkpoints
    from oarlock.controller.dispatch import Dispatcher
    from oarlock.controller.fetches import ErrorHandler
    from oarlock.controller.push import Progress
    from oarlock.controller.refs import Ref

MAX_WORKERS = 512
CLOSE_TIMEOUT_S = 7.0
_log = logging.getLogger("oarlock")


class Workers:
    """Some of a session's workers, as the target of commands."""

    def __init__(self, dispatcher: Dispatcher, order: list[int]) -> None:
        self._dispatcher, self._order, self._ranks = dispatcher, order, dispatcher.sets.of(order)

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a session cannot be copied or sent to workers: check that the command's function and arguments "
            "do not refer to it, as a method of an object that holds it does"
        )

    def call(self, fn: Callable[..., Any] | Ref, /, *args: Any, **kwargs: Any) -> Ref:
        """Has each worker run `fn` and keep the result. A `Ref` among the arguments becomes its value.

        Returns once the arguments are captured, or later if the queue is full. Raises `SessionEnded`.
        """
        dispatcher = self._dispatcher
        known, payload = marshal_call(dispatcher.functions, fn, args, kwargs, INLINE_BYTES)
        if payload is None:
            return dispatcher.command(CALL, self._ranks, known, fn, args, kwargs)  # type: ignore[no-any-return]
        return dispatcher.ref(dispatcher.issuer.issue(CALL, POSITIONAL, payload, self._ranks), self._ranks)

    def send(self, fn: Callable[..., Any] | Ref, /, *args: Any, **kwargs: Any) -> None:
        """Like `call`, but keeps no result."""
        dispatcher = self._dispatcher
        known, payload = marshal_call(dispatcher.functions, fn, args, kwargs, INLINE_BYTES)
        if payload is None:
            dispatcher.command(SEND, self._ranks, known, fn, args, kwargs)
        else:
            dispatcher.issuer.issue(SEND, POSITIONAL, payload, self._ranks)

    def put(self, value: Any, *, keep: bool = False) -> Ref:
        """Gives each worker a copy of `value`. The caller may reuse its buffers once this returns.

        With `keep`, hosts cache the bytes, and those that have them already are sent nothing.
        """
        from oarlock.controller import shards

        return shards.put(self._dispatcher, self._ranks, value, keep)

    def scatter(self, values: Iterable[Any], *, keep: bool = False) -> Ref:
        """Like `put`, with one of `values` for each worker, in order. An iterator is read lazily."""
        from oarlock.controller import shards

        return shards.scatter(self._dispatcher, self._ranks, self._order, values, keep)

    def load_checkpoint(
        self,
        path: str | os.PathLike[str],
        rule: checkpoints.Rule | None = None,
        *,
        keep: bool = False,
        progress: Progress | None = None,
    ) -> Ref:
        """Streams a safetensors file or folder to the workers, as a dict of arrays on each.

        `rule` gives the axis along which to split a tensor; others are replicated. Blocks, calling
        `progress(sent_bytes, total_bytes)`. A bad file or rule raises `ValueError`, and nothing takes effect.
        """
        from oarlock.controller import checkpoints, shards

        shares = checkpoints.shares_of(path, rule, self._order)
        return shards.place(self._dispatcher, self._ranks, shares, keep, progress)


class Session(Workers):
    """Starts `workers` processes, on this machine or on the agents in `hosts`. Thread-safe.

    `hosts` is a list of addresses, or the path of a hosts file. A full fleet is waited for during
    `placement_timeout_s`. Blocks until all have joined. Raises `FleetFull`, `Refused` or `SessionEnded`.
    """

    def __init__(
        self,
        workers: int,
        *,
        hosts: Hosts | None = None,
        transport: Transport = "auto",
        stall_timeout_s: float = DEFAULT_STALL_S,
        command_timeout_s: float = 600,
        on_error: ErrorHandler | None = None,
        placement_timeout_s: float = 5,
    ) -> None:
        if not 1 <= (workers := operator.index(workers)) <= MAX_WORKERS:
            raise ValueError(f"workers must be from 1 to {MAX_WORKERS}, not {workers}")
        if transport not in get_args(Transport):
            raise ValueError(f"transport must be one of {', '.join(get_args(Transport))}, not {transport!r}")
        for name, seconds in (
            ("stall_timeout_s", stall_timeout_s),
            ("command_timeout_s", command_timeout_s),
            ("placement_timeout_s", placement_timeout_s),
        ):
            if not isinstance(seconds, numbers.Real) or not 0 < float(seconds) < math.inf:
                raise ValueError(f"{name} must be a positive, finite number of seconds, not {seconds!r}")
        if on_error is not None and not callable(on_error):
            raise TypeError(f"on_error must be a function that takes the error, not {on_error!r}")
        placement: Placement
        if hosts is None:
            placement = LocalPlacement(workers, transport)
        else:
            placement = FleetPlacement(workers, hosts, placement_timeout_s)
        settings = Spec("", [], transport, float(stall_timeout_s), float(command_timeout_s))
        self._begin(placement, settings, on_error, 1)

    def _begin(self, placement: Placement, settings: Spec, on_error: ErrorHandler | None, count: int) -> None:
        self._placement, self._on_error, self._count = placement, on_error, count
        self._closing = interruptible(threading.RLock())
        self._closed = self._replaced = False
        with contextlib.ExitStack() as undo:
            undo.callback(placement.release)
            from oarlock.collectives import api, folds
            from oarlock.controller.dispatch import Dispatcher
            from oarlock.controller.generation import Generation
            from oarlock.controller.refs import Ref

            self._allreduce, self._check_operation, self._ref_type = api.allreduce, folds.check_operation, Ref
            placement.acquire()
            self._spec = _next_spec(settings, placement, count)
            self._generation = generation = Generation(self._spec, placement)
            undo.pop_all()
            undo.callback(generation.clean_up)
            undo.callback(placement.release)
            undo.callback(generation.disconnect)
            undo.callback(generation.leave, "the controller gave up starting the session")
            try:
                self.store, self.members = generation.start()
            except HostLost as error:
                placement.doubted.add(error.host or "")
                raise
            undo.pop_all()
        self.generation = self._spec.generation
        super().__init__(Dispatcher(generation, on_error), list(range(self._spec.size)))
        atexit.register(self._close_at_exit)

    def __repr__(self) -> str:
        state = f"ended by {type(ending).__name__}" if (ending := self.ending) else "live"
        return f"<Session of {self._spec.size} workers, {state}>"

    def on(self, ranks: int | Iterable[int]) -> Workers:
        """Addresses one rank or several. Their order is the order of `scatter`'s values."""
        order = [operator.index(rank) for rank in (ranks if isinstance(ranks, Iterable) else [ranks])]
        if len(set(order)) < len(order):
            raise ValueError(f"a rank appears twice in {order}")
        return Workers(self._dispatcher, order)

    def allreduce(self, ref: Ref, op: str = "sum") -> Ref:
        """Has the workers combine the arrays that `ref` names. Returns at once."""
        self._check_operation(op)
        if not isinstance(ref, self._ref_type):
            raise TypeError(f"allreduce needs a Ref, such as scatter returns, not {type(ref).__name__}")
        return self.call(self._allreduce, ref, op)

    def sync(self, timeout_s: float | None = None) -> None:
        """Blocks until all earlier commands have finished. Raises the first error that nobody has seen."""
        self._dispatcher.fetches.sync(self._ranks, timeout_s)
        self._dispatcher.fetches.raise_unseen()

    @property
    def ending(self) -> SessionEnded | None:
        """The error that ended this generation, or None while it lives."""
        cause = self._generation.cause
        return cause.error(self.generation) if cause else None

    def status(self) -> list[MemberStatus]:
        """What each worker was doing within the last quarter of a second."""
        return self._generation.status()

    def close(self, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
        """Gives earlier commands `timeout_s` to finish, then kills what is left and frees the slots.

        Raises the first error that nobody has seen, including an ending that left commands unfinished.
        In a signal handler or a finalizer, it may return at once and finish on another thread.
        """
        if os.getpid() != self._generation.pid:
            return
        if self._generation.is_interrupted() or self._dispatcher.pusher.is_pushing():
            return threading.Thread(target=self.close, args=[timeout_s], name="oarlock-close").start()
        with self._closing:
            if self._closed:
                return
            generation, last = self._generation, self._dispatcher.issuer.last_given()
            ending: SessionEnded | None = None
            try:
                if not generation.end_seen:
                    self._finish(timeout_s)
            except SessionEnded as error:
                ending = error if generation.results.finished_everywhere() < last else None
            finally:
                self._shut_down("the controller closed the session", gently=True)
            if ending:
                raise ending
            self._dispatcher.fetches.raise_unseen()

    def _finish(self, timeout_s: float) -> None:
        # On a timer, because even asking for the sync can block behind a full queue.
        text = f"close gave up on unfinished commands after {timeout_s:g} s"
        generation = self._generation
        generation.soon(lambda: generation.loop.after(timeout_s, lambda: generation.leave(text)))
        try:
            self._dispatcher.fetches.sync(self._ranks)
            generation.await_output()
        except SessionEnded as error:
            if error.cause != text:
                raise
            _log.warning("%s, and killed their workers", text)

    def restart(self) -> Session:
        """Kills this generation at once and returns the next: the same layout, with new processes.

        Lost hosts are replaced, and the others keep their ranks. Raises what `Session` does; it then
        holds no slots, and can be called again.
        """
        self._generation.refuse_if_forked()
        with self._closing:
            if self._replaced:
                raise RuntimeError("this session was restarted already: use the session that that returned")
            with contextlib.ExitStack() as undo:
                undo.callback(self._placement.release)
                self._shut_down("the controller restarted the session", keep_slots=True)
                undo.pop_all()
            successor = object.__new__(type(self))
            successor._begin(self._placement, self._spec, self._on_error, self._count + 1)
            self._replaced = True
            return successor

    def _shut_down(self, why: str, *, gently: bool = False, keep_slots: bool = False) -> None:
        if self._closed:
            return
        self._closed, generation = True, self._generation
        atexit.unregister(self._close_at_exit)
        with contextlib.ExitStack() as steps:
            steps.callback(self._dispatcher.fetches.close, KILL_AFTER_S)
            steps.callback(generation.clean_up)
            steps.callback(self._placement.stop if keep_slots else self._placement.release)
            steps.callback(self._dispatcher.pusher.close)
            steps.callback(generation.disconnect)
            generation.leave(why)
            if gently:
                generation.await_exit()

    def _close_at_exit(self) -> None:
        self.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        """Closes the session. When an exception is on its way out, nothing is waited for or raised."""
        if error is None:
            self.close()
        elif os.getpid() == self._generation.pid:
            with self._closing:
                why = f"the controller left the session because of {type(error).__name__}"
                self._shut_down(why, gently=not isinstance(error, KeyboardInterrupt))


def _next_spec(settings: Spec, placement: Placement, count: int) -> Spec:
    directory = ""
    with contextlib.suppress(OSError):
        directory = os.getcwd()
    return Spec(
        f"{count:06d}-{secrets.token_hex(16)}",
        placement.parts,
        settings.transport,
        settings.stall_timeout_s,
        settings.command_timeout_s,
        directory,
        [os.path.join(directory, entry) for entry in sys.path if isinstance(entry, str)],
    )
