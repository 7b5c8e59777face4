"""Where a local supervisor's saved values live. Each of its sessions takes its own agent with it."""

from __future__ import annotations

import threading

from oarlock._controller.placement.connectors import LocalAgent
from oarlock._os.locks import interruptible
from oarlock.errors import Unavailable


class LocalHome:
    """An agent that runs no workers. It starts when it is first asked for."""

    def __init__(self) -> None:
        self._agent: LocalAgent | None = None
        self._lock, self._is_closed = interruptible(threading.RLock()), False

    def address(self) -> str:
        with self._lock:
            if self._is_closed:
                raise Unavailable("the supervisor is closed, so nothing was saved")
            if self._agent and self._agent.process.poll() is not None:
                self._agent.stop()
                self._agent = None
            self._agent = self._agent or LocalAgent(1, 1)
            return self._agent.address

    def close(self) -> None:
        with self._lock:
            self._is_closed, agent, self._agent = True, self._agent, None
        if agent:
            agent.stop()
