"""Keeps the model running across faults.

- Oarlock never repeats a command. Repeating a text's steps is safe, so this module does.
- A restart keeps the layout, and with it the bits of every sum. So a resumed text is the same text.
- No token is yielded twice or skipped.
"""

import math
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import oarlock

from ..hosting import open_hosts
from . import stage
from .checkpoint import Checkpoint
from .engine import Engine

MAX_FRUITLESS_RESTARTS = 3
"""A text that itself kills workers, as by exhausting their memory, must not restart the session for ever."""
PATIENCE_S = 600
MAX_WAIT_S = 30
"""For a new text's turn on its workers."""
DEPTH = 4
"""Enough steps that the workers never wait for the next. The rest can still be withdrawn."""


class Service:
    """Generates each text on the least busy of `supervisor`'s replicas. Thread-safe."""

    def __init__(self, checkpoint: Checkpoint, supervisor: oarlock.Supervisor[Engine]) -> None:
        self.checkpoint, self.supervisor = checkpoint, supervisor

    def generate(self, prompt: Sequence[int], count: int) -> Generator[int, None, None]:
        """Like `Engine.generate`, but blocks through a restart. Raises `OarlockError` once it gives up."""
        known: list[int] = []
        restarts = 0
        while True:
            with self.supervisor.use() as engine:
                try:
                    timeout_s = math.inf if known else MAX_WAIT_S
                    for token in engine.generate(prompt, count, tuple(known), timeout_s):
                        known.append(token)
                        restarts = 0
                        yield token
                    return
                except oarlock.SessionEnded:
                    if restarts == MAX_FRUITLESS_RESTARTS:
                        raise
                    restarts += 1


@contextmanager
def open_service(
    checkpoint: Checkpoint,
    workers: int,
    stages: int = 1,
    hosts: str | None = None,
    transport: str = "auto",
    report: Callable[[str], object] = lambda line: None,
    track: Callable[[Iterator[Any]], Iterable[Any]] = iter,
    replicas: int = 1,
) -> Iterator[Service]:
    """Blocks until a replica is loaded. `report` gets news of the workers, and `track` wraps the shards."""
    checkpoint.shards(workers, stages)  # Refuses a bad layout before any process starts.
    service = None

    def set_up(session: oarlock.Session) -> Engine:
        shards = checkpoint.shards(workers, stages)
        engine = Engine(session, checkpoint, shards if service else track(shards), stages)
        report(f"Worker processes: {' '.join(str(member.pid) for member in session.members)}")
        return engine

    def on_failure(error: oarlock.OarlockError) -> None:
        if service is None:  # More likely a wrong address than a passing fault, so it is not retried.
            raise error
        report(f"\nRestarting, because {error}")

    with (
        open_hosts(workers, hosts, replicas) as agents,
        oarlock.Supervisor(
            set_up,
            workers,
            replicas=replicas,
            depth=DEPTH,
            name="gpt2",
            patience_s=PATIENCE_S,
            on_failure=on_failure,
            hosts=agents,
            transport=transport,
            py_modules=[stage],  # So that other hosts need no copy of this folder.
        ) as supervisor,
    ):
        with supervisor.use():
            service = Service(checkpoint, supervisor)
        yield service
