"""Operations that return at once and finish later: requests, and the threads that carry them out.

The work is done in steps, one at a time and in order. A thread that waits for a request runs the steps
itself. If nobody waits, a helper thread runs them, so an operation always finishes without further calls.

Waking the helper costs more than a small collective, and PyTorch's functional collectives wait as soon as
they have started one. So while a caller keeps waiting promptly, the helper is woken by a timer, which the
wait cancels. See journal/nonblocking-operations.md.
"""

from __future__ import annotations

import contextlib
import heapq
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from oarlock._collectives.communicator import break_off
from oarlock._collectives.held_signals import holding_signals
from oarlock._collectives.permits import finish_call
from oarlock._compat.threads import is_daemon
from oarlock._health.stream_health import StreamHealth
from oarlock._health.thread_waits import HELPER_NAME
from oarlock._io.byte_stream import SLICE_S
from oarlock._native import Permit, current_permit
from oarlock._os.threads import start_thread
from oarlock._os.timer import Timer
from oarlock.errors import SessionEnded, WorkerStuck

_PROMPT_S = 0.001
"""A wait that begins this soon after its operation started is prompt."""
_AT_ONCE_NS, _DEFERRED_NS = 1, 5_000_000
waiting_with_timeout: set[int] = set()
"""The threads that will go on, whether or not their requests complete."""
_callbacks_waits: dict[int | None, tuple[Driver, Request]] = {}
"""By thread."""
_CYCLE = (
    "had futures' callbacks that waited for each other, since each used the other's process group: "
    "start those collectives after a wait(), outside callbacks"
)


class Request:
    """An operation that has been started. It completes once, and may be waited for by any thread."""

    def __init__(self) -> None:
        self.done = False
        self.started_s = time.monotonic()
        self._unfinished = threading.Lock()
        self._unfinished.acquire()

    def complete(self) -> None:
        self.done = True
        self._unfinished.release()

    def sleep(self, timeout_s: float) -> None:
        """Returns when the request completes, or after `timeout_s`."""
        if self._unfinished.acquire(timeout=timeout_s):
            self._unfinished.release()


class Driver:
    """Calls `step` while `has_work()`, on one thread at a time. It may block, and raise `SessionEnded`."""

    def __init__(
        self, health: StreamHealth, has_work: Callable[[], object], step: Callable[[], None]
    ) -> None:
        self._health, self._has_work, self._step = health, has_work, step
        self.stepping = threading.Lock()
        self.owner: int | None = None
        """The thread that is in `step`."""
        self._timer: Timer | None = None
        self._starting = threading.Lock()
        self._prompt = self._deferred = False

    def start(self) -> None:
        """Makes sure that the work just added will be done, even if nobody waits for it."""
        if not self._prompt:
            self.wake()
        elif not self._deferred:
            self._deferred = True
            self._set_timer(_DEFERRED_NS)

    def wake(self) -> None:
        """Has the helper thread do any work now."""
        if self._has_work():
            self._deferred = False
            self._set_timer(_AT_ONCE_NS)

    def _set_timer(self, delay_ns: int) -> None:
        if (timer := self._timer) is None:
            with self._starting:
                if (timer := self._timer) is None:
                    timer = self._timer = self._start_helper()
        timer.set(delay_ns)

    def _start_helper(self) -> Timer:
        """The work is queued already, and peers may count on it, so a failure ends the generation."""
        try:
            start_thread(HELPER_NAME, self._help, timer := Timer())
        except Exception as error:
            self._health.worker.end_if_exhausted(error, "start a nonblocking operation")
            raise
        return timer

    def note_wait(self, request: Request) -> None:
        """Learns from a caller that begins to wait, even for a request that is done."""
        self._prompt = time.monotonic() - request.started_s < _PROMPT_S

    def drive(self, request: Request) -> None:
        """Runs steps on this thread until `request` is done, unless another thread is running them."""
        if self._deferred:
            self._deferred = False
            self._set_timer(0)
        while self._try_step(until=request):
            pass
        self.wake()

    def acquire_idle(self) -> bool:
        """If there is no work, keeps other threads from running steps until `release`."""
        return not self._has_work() and self.stepping.acquire(False)

    def release(self) -> None:
        self.stepping.release()
        if self._has_work():
            self.wake()

    def _try_step(self, until: Request | None = None) -> bool:
        if not self.stepping.acquire(False):
            return False
        try:
            if (until and until.done) or not self._has_work():
                return False
            self.owner = threading.get_ident()
            self._step()
            return True
        finally:
            self.owner = None
            self.stepping.release()

    def _help(self, timer: Timer) -> None:
        with contextlib.suppress(SessionEnded):
            while True:
                timer.wait()
                if self._deferred:  # Nobody came to wait, so the next operation starts at once.
                    self._deferred = self._prompt = False
                while self._try_step():
                    pass


class _Running(threading.local):
    queue: CollectiveQueue | None = None


_running = _Running()


def running_queue() -> CollectiveQueue | None:
    """That of the task, or the task's callback, which the calling thread entered last."""
    return _running.queue


class _Callback(NamedTuple):
    number: int
    """Callbacks are numbered in the order in which the program added them."""
    behind: int
    """How many tasks had been submitted by then."""
    action: Callable[[], object]


class CollectiveQueue:
    """One stream's nonblocking collectives. They run in the order of submission, whatever their groups.

    While any may be unfinished, `health.pending` is `drain`. Blocking collectives call that first, and so
    does the end of a command, because a collective's tag includes its command's number.

    A task may call back into user code, which may start collectives. Their place in the order is where the
    callback was added: behind the tasks that had been submitted, and the collectives of earlier callbacks.
    """

    def __init__(self, health: StreamHealth) -> None:
        self._health = health
        self._tasks: deque[tuple[Callable[[], None], Request, Permit | None]] = deque()
        self._last: Request | None = None
        self.submitted = 0
        self._begun = 0
        self._in_step: list[Request] = []
        """The tasks that have begun since the driver's step did. They complete after all its callbacks."""
        self._calling: list[_Callback] = []
        """Each of these is running the tasks that led to the next."""
        self._behind = 0
        """That of the callback whose own code is running. Zero in a task."""
        self._due: list[_Callback] = []
        """A heap."""
        self.driver = Driver(health, self._tasks.__len__, self._step)

    @property
    def is_running_here(self) -> bool:
        """Whether the caller is a task, or a callback of one."""
        return self.driver.owner == threading.get_ident()

    def submit(self, task: Callable[[], None]) -> Request:
        """`task` must not raise. One that a callback submits has run when this returns."""
        request = Request()
        if self.is_running_here:
            self.drain()
            task()
            request.complete()
        else:
            self._last, self._health.pending = request, self.drain
            self._health.submitter, self._health.is_daemons_work = threading.get_ident(), is_daemon()
            self.submitted += 1
            self._tasks.append((task, request, current_permit.get(None)))
            self.driver.start()
        return request

    def call_back(self, number: int, behind: int, action: Callable[[], object]) -> None:
        """For a task. Calls `action`, which must not raise, as soon as no earlier callback is running."""
        calling, due = self._calling, self._due
        heapq.heappush(due, _Callback(number, behind, action))
        while due and (not calling or due[0].number < calling[-1].number):
            calling.append(callback := heapq.heappop(due))
            outer = self._behind
            self._behind = max(outer, callback.behind)  # An older one may be set off by a newer one.
            try:
                callback.action()
            finally:
                self._behind = outer
                calling.pop()

    def _run_until(self, is_done: Callable[[], object]) -> None:
        """For a callback, which would otherwise wait for a task that is queued behind its own."""
        while self._tasks and not is_done():
            self._run_next()

    @holding_signals
    def wait(self, request: Request, timeout_s: float = math.inf) -> bool:
        """Returns whether `request` finished in time. For a callback, its task has."""
        if self.is_running_here:
            self._run_until(lambda: request.done or request in self._in_step)
            return True
        if timeout_s < math.inf:
            self.driver.wake()
            request.sleep(timeout_s)
            return request.done
        self.driver.drive(request)
        try:
            while not request.done:
                request.sleep(SLICE_S)
                if not request.done and not is_daemon():
                    self._health.is_daemons_work = False
                if _running.queue and self._closes_a_cycle(request):
                    self._health.fail(_CYCLE, WorkerStuck)
                self._health.check()
        finally:
            if _callbacks_waits:
                _callbacks_waits.pop(threading.get_ident(), None)
        return True

    def _closes_a_cycle(self, request: Request) -> bool:
        """For a callback of another queue, which holds that one up for as long as it waits here."""
        me, chain = threading.get_ident(), list[tuple[Driver, Request, int | None]]()
        _callbacks_waits[me] = self.driver, request
        thread: int | None = me
        while len(chain) < len(_callbacks_waits) and (wait := _callbacks_waits.get(thread)):
            chain.append((*wait, thread := wait[0].owner))
            if thread == me:  # Any of them may have moved on since it was read.
                return all(driver.owner == owner and not awaited.done for driver, awaited, owner in chain)
        return False

    def drain(self) -> None:
        """Finishes the tasks that come before a collective which the caller is about to start."""
        if not self.is_running_here:
            while (last := self._last) is not None and not last.done:
                self.wait(last)
            if not self._health.unheard:
                self._health.pending = None
        else:
            behind = self._behind
            self._run_until(lambda: self._begun >= behind)

    def _step(self) -> None:
        outer = _running.queue
        try:
            _running.queue = self
            self._run_next()
        except BaseException as error:  # From a signal handler, and a task may have been skipped.
            break_off(self._health, "an asynchronous collective", error)
        finally:
            _running.queue = outer
            while self._in_step:
                self._in_step.pop(0).complete()

    def _run_next(self) -> None:
        task, request, permit = self._tasks.popleft()
        self._begun += 1
        self._in_step.append(request)
        outer, self._behind = self._behind, 0
        try:
            finish_call(permit, task)
        finally:
            self._behind = outer
