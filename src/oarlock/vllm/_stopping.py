"""Makes SIGTERM stop vLLM's API server, which by itself hangs during its start, or with a stream open."""

from __future__ import annotations

import multiprocessing
import os
import signal
import threading
from typing import Any

from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.exceptions import EngineDeadError


def obey_sigterm() -> None:
    is_starting = getattr(signal.getsignal(signal.SIGTERM), "__name__", "") == "_interrupt_init"
    if is_starting and threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, _abandon_start)  # vLLM replaces it before the first request.
    shut_down = AsyncLLM.shutdown

    def shutdown(client: Any, *args: Any, **named: Any) -> None:
        shut_down(client, *args, **named)
        if (handler := getattr(client, "output_handler", None)) and not (
            loop := handler.get_loop()
        ).is_closed():
            loop.call_soon_threadsafe(client.output_processor.propagate_error, EngineDeadError())

    AsyncLLM.shutdown = shutdown


def _abandon_start(number: int, _: object) -> None:
    """The engine would finish loading first. Its workers end with it."""
    for engine in multiprocessing.active_children():
        engine.kill()
    os._exit(128 + number)
