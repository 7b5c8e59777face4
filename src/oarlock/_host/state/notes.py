"""The drain, and the recent endings with their last output, which outlast the agent."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from functools import partial

import msgspec

from oarlock._host.event_log import EventLog
from oarlock._host.state.folder import Folder
from oarlock._host.state.keeper import HOST, Commit, Reply
from oarlock._io.loop import Loop
from oarlock._protocol.agent import Ending

_RETRY_S = 1.0
_OUTPUT = "output of "
"""Comes before a generation, in a key."""


class Notes:
    def __init__(
        self, loop: Loop, folder: Folder, history: EventLog, on_drain: Callable[[list[str]], object]
    ) -> None:
        """`on_drain` hears of an earlier agent's drain, with the further hosts that it named."""
        self._loop, self._folder, self._history, self._on_drain = loop, folder, history, on_drain
        self._endings, self._outputs_on_disk = history.endings, set[str]()
        self._drain: list[str] | None = None
        self._knows_drain = self._is_changed = self._is_writing = False
        self._waiters: list[Callable[[], object]] = []
        folder.on_open = self._read

    def _read(self, reply: Reply) -> None:
        """A folder may open late, or again, and what has happened meanwhile is newer."""
        is_changed, endings = (
            self._knows_drain or self._endings,
            {each.generation: each for each in self._endings},
        )
        with contextlib.suppress(KeyError, msgspec.DecodeError):
            earlier = msgspec.json.decode(reply.table["endings"], type=list[Ending])
            self._endings.clear()
            self._endings.extend(({each.generation: each for each in earlier} | endings).values())
        outputs = {
            key.removeprefix(_OUTPUT): value for key, value in reply.table.items() if key.startswith(_OUTPUT)
        }
        self._outputs_on_disk = {*outputs}
        self._history.keep_outputs(
            {key: msgspec.json.decode(each, type=dict[int, bytes]) for key, each in outputs.items()}
        )
        if not self._knows_drain and "drain" in reply.table:
            self._knows_drain, self._drain = (
                True,
                (further := msgspec.json.decode(reply.table["drain"], type=list[str])),
            )
            self._on_drain(further)
        if is_changed:
            self.write()

    def set_drain(self, further: list[str] | None, on_done: Callable[[], object]) -> None:
        """None ends it. `on_done` comes once it is on disk or cannot be, and so never from a stalled disk."""
        self._knows_drain, self._drain = True, further if further is None else further or self._drain or []
        self._waiters.append(on_done)
        self.write()

    def write(self) -> None:
        self._is_changed = True
        if not self._is_writing:
            waiters, self._waiters = self._waiters, []
            if self._folder.is_open and not self._folder.is_temporary:
                self._is_changed, self._is_writing = False, True
                outputs, changed = self._history.outputs, self._history.outputs.keys() ^ self._outputs_on_disk
                table: dict[str, object] = {_OUTPUT + each: outputs.get(each) for each in changed}
                table |= {"drain": self._drain, "endings": [*self._endings]}
                self._outputs_on_disk = {*outputs}  # After a failure, the keeper writes its whole table.
                changes = {key: msgspec.json.encode(value) for key, value in table.items()}
                self._folder.ask(Commit(HOST, changes), partial(self._written, waiters))
            else:
                for waiter in waiters:
                    waiter()

    def _written(self, waiters: list[Callable[[], object]], reply: Reply) -> None:
        self._is_writing = False
        for waiter in waiters:
            waiter()
        if self._is_changed:
            self.write()
        elif reply.problem:
            self._loop.after(_RETRY_S, self.write)
