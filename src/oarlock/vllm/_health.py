"""Makes `/health` answer 503 while no workers serve. By itself, vLLM only checks that its engine lives.

The page is in another process, and must not wait for the engine's step. So the engine holds the name of a
Unix socket while it has workers, and the page looks for that name. Nothing is ever sent or read.
"""

from __future__ import annotations

import socket
from typing import Any

from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.exceptions import EngineDeadError


def _address(config: Any) -> str:
    return f"\0oarlock-vllm-{config.instance_id}"


class HealthFlag:
    def __init__(self, config: Any) -> None:
        self._address = _address(config)
        self._socket: socket.socket | None = None

    def set(self, is_healthy: bool) -> None:
        if is_healthy and not self._socket:
            holder = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            holder.bind(self._address)
            self._socket = holder
        elif self._socket and not is_healthy:
            self._socket.close()
            self._socket = None


def extend_health_check(executor: Any) -> None:
    """Only for engines that use the class `executor`."""
    check_engine = AsyncLLM.check_health

    async def check_health(client: Any) -> None:
        await check_engine(client)
        if issubclass(executor.get_class(client.vllm_config), executor):
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
                if probe.connect_ex(_address(client.vllm_config)):
                    raise EngineDeadError  # The one error that vLLM turns into a 503.

    AsyncLLM.check_health = check_health
