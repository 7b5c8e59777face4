"""The agent's end of its keeper. Nothing here blocks, but for the wait at the agent's start.

A keeper that fails to open the folder, or dies, is started again. Each reply comes once, from the loop.
"""

from __future__ import annotations

import contextlib
import errno
import itertools
import os
import select
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, TypeAlias

from oarlock._host.processes import fork
from oarlock._host.state.keeper import REPLY, THREADS, Commit, List, Move, Open, Remove, Reply, Request, keep
from oarlock._io.byte_stream import socket_pair
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Hello
from oarlock._io.loop import Connection, Loop
from oarlock._protocol.shard_cache import CHUNK_BYTES
from oarlock._protocol.timing import PING_S
from oarlock.errors import ChannelError

STALL_S = 15.0
"""A disk that has finished nothing for this long fails whoever waits for it."""
MOST_CHUNKS = 16
"""In one `Move`."""
_MOST_MOVING_BYTES = 4 * MOST_CHUNKS * CHUNK_BYTES
"""So that a slow disk still answers within `STALL_S`."""
_OPEN_S, _RETRY_S, _LONGEST_RETRY_S = 8.0, 1.0, 10.0
_OnReply: TypeAlias = Callable[[Reply], object]
Job: TypeAlias = Callable[[], object]
"""Is called when the keeper has room, and may then make one request about parts."""


class Location(NamedTuple):
    path: str = ""
    """Empty if the agent has no folder."""
    is_temporary: bool = False
    """If so, it is made at its first use, and goes with the agent."""


@dataclass
class _Lane:
    """The requests that the keeper's threads for logs, or for parts, have yet to answer."""

    count: int = 0
    size_bytes: int = 0
    silent_s: float = 0


class Folder:
    def __init__(self, loop: Loop, location: Location, log: Callable[[str], object]) -> None:
        self._loop, self.log = loop, log
        self.path, self.is_temporary = location
        self._keeper: tuple[Connection, FdSocket] | None = None
        self._asked: dict[int, tuple[_Lane, int, _OnReply]] = {}
        self._numbers, self._logs, self._parts = itertools.count(1), _Lane(), _Lane()
        self._writes, self._loads = deque[Job](), deque[Job]()
        self._failure = Reply("" if self.path else "it has none")
        self._is_wanted, self._retry_s, self._logged = False, _RETRY_S, ""
        self.is_open = self.is_listed = False
        self._write_problem = ""
        self.on_open: _OnReply = bool
        self.on_list: _OnReply = bool
        """Both are called again for each new keeper."""
        loop.every(PING_S, self._tick)

    @property
    def is_stalled(self) -> bool:
        return max(self._logs.silent_s, self._parts.silent_s) >= STALL_S

    @property
    def problem(self) -> str:
        """Why nothing can be written just now, if that is known."""
        if self.is_stalled:
            return self.explain(f"its disk has stalled for {STALL_S:g} s")
        return self._failure.problem and self.explain(self._failure.problem)

    @property
    def trouble(self) -> str:
        """For people: the problem, or else why the latest write failed."""
        return self.problem or (self._write_problem and self.explain(self._write_problem))

    @property
    def is_empty(self) -> bool:
        """Whether it could not be opened, and is known to have no saves."""
        return self._failure.is_empty

    @property
    def is_idle(self) -> bool:
        return not (self._asked or self._writes)

    def explain(self, cause: str) -> str:
        return f"it cannot use its state folder{f' {self.path}' * bool(self.path)}: {cause}"

    def open_now(self, is_named: bool) -> str:
        """Waits a while, so that a drain holds from the start. Returns why the agent must not run, if so."""
        if self.path and not self.is_temporary:
            self.want()
            overdue_s = time.monotonic() + _OPEN_S
            while self._keeper and not self.is_open and (left_s := overdue_s - time.monotonic()) > 0:
                poller = select.poll()
                poller.register(self._keeper[0].channel.stream.read_fd, select.POLLIN)
                poller.poll(left_s * 1000)
                self._keeper[0].read()
        is_anothers = self._failure.error in (errno.EAGAIN, errno.EPERM, errno.ENOTEMPTY)
        return self.problem * (self._failure.is_later_format or (is_named and is_anothers))

    def want(self) -> None:
        if self.path and not self._is_wanted:
            self._is_wanted = True
            self._start()

    def _start(self) -> None:
        try:
            with contextlib.ExitStack() as theirs, contextlib.ExitStack() as ours:
                (near, far) = socket_pair()
                ours.callback(near.close), theirs.callback(far.close)
                passing, passed = FdSocket.pair()
                ours.callback(passing.close), theirs.callback(passed.close)
                main = partial(keep, self.path, self.is_temporary, far, passed)
                # A temporary folder's keeper outlives the agent for as long as it takes to remove that.
                fork(
                    "oarlock-disk",
                    [*far.fds, passed.fd],
                    main,
                    guardian=0 if self.is_temporary else os.getpid(),
                )
                ours.pop_all()
        except OSError as error:
            return self._lose(Reply(f"it cannot start a process for it ({error.strerror})"))
        gone = Reply("the process that writes to it has ended")
        self._keeper = Connection(self._loop, Channel(near), self._hear, lambda _: self._lose(gone)), passing
        self.ask(Open(), self._opened)

    def _opened(self, reply: Reply) -> None:
        if reply.problem:
            return self._lose(reply) if self._keeper else None
        self.is_open, self._failure, self._retry_s = True, Reply(), _RETRY_S
        self.ask(List(), self._listed)
        self.on_open(reply)

    def _listed(self, reply: Reply) -> None:
        if reply.problem:
            return self._lose(reply) if self._keeper else None
        self.is_listed = True
        self.on_list(reply)

    def _lose(self, failure: Reply) -> None:
        keeper, self._keeper, self._failure, self.is_open, self.is_listed = (
            self._keeper,
            None,
            failure,
            False,
            False,
        )
        for each in keeper or ():
            each.close()
        for number in list(self._asked):
            self._settle(number, Reply(failure.problem))
        self._loop.after(self._retry_s, self._start)
        self._retry_s = min(2 * self._retry_s, _LONGEST_RETRY_S)

    def ask(self, request: Request, on_reply: _OnReply, memory: int = -1) -> None:
        """Only while it is open. A write that finds the folder gone also brings a new keeper."""
        assert self._keeper
        connection, passing = self._keeper
        lane, size_bytes = self._parts if isinstance(request, Move | Remove) else self._logs, 0
        if isinstance(request, Move):
            size_bytes = min(request.size_bytes, len(request.chunks) * CHUNK_BYTES)
            with contextlib.suppress(ChannelError):  # The connection is lost too.
                if not passing.try_send(Hello(""), [memory]):
                    return self._loop.after(0, partial(on_reply, Reply("too many descriptors are in flight")))
        if isinstance(request, Commit) or (isinstance(request, Move) and not request.is_load):
            on_reply = partial(self._written, on_reply)
        lane.count, lane.size_bytes = lane.count + 1, lane.size_bytes + size_bytes
        self._asked[number := next(self._numbers)] = lane, size_bytes, on_reply
        connection.post(pack(request, number))

    def _written(self, on_reply: _OnReply, reply: Reply) -> None:
        self._write_problem = reply.problem
        if reply.error == errno.ENOENT and self._keeper:
            self._lose(Reply("it was removed"))
        on_reply(reply)

    def queue(self, job: Job, is_load: bool = False) -> None:
        (self._loads if is_load else self._writes).append(job)
        self.want()
        self._loop.after(0, self._run_jobs)

    def _run_jobs(self) -> None:
        parts = self._parts
        while self.is_listed and parts.count < THREADS and parts.size_bytes < _MOST_MOVING_BYTES:
            if not (jobs := self._writes or self._loads):
                return
            jobs.popleft()()

    def _hear(self, frames: list[Frame]) -> None:
        for _, _, number, payload in frames:
            if number in self._asked:
                self._settle(number, unpack(payload, REPLY))
        self._run_jobs()

    def _settle(self, number: int, reply: Reply) -> None:
        lane, size_bytes, on_reply = self._asked.pop(number)
        lane.count, lane.size_bytes, lane.silent_s = lane.count - 1, lane.size_bytes - size_bytes, 0
        on_reply(reply)

    def _tick(self) -> None:
        """Time is counted in ticks, so a pause of the whole host is no stall."""
        for lane in (self._logs, self._parts):
            lane.silent_s += PING_S * bool(lane.count)
        if self._is_wanted and (problem := self.trouble) != self._logged:
            self._logged = problem
            self.log(f"durable saves fail, since {problem}" if problem else "its state folder works again")
