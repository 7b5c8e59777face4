"""The supervisor that keeps the replicas ready, each with the same weights.

- Weights come by `update`, even the first. So a new session loads only the latest, and old files may go.
- A restart moves no weights, since the hosts keep the shards. Each host imports PyTorch only once for it.
- Other hosts need only Oarlock and PyTorch. The model's code travels with the commands.
"""

import logging
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

import oarlock

from ..hosting import open_hosts
from . import model
from .batch import Batch
from .checkpoint import Checkpoint
from .workers import Workers

PATIENCE_S = 600
"""For a text that has lost its workers, and for the texts that an update waits for."""
OTHER_REPLICAS_S = 60
"""How long the start waits for the replicas after the first."""
log = logging.getLogger("chat")


@dataclass(frozen=True)
class Settings:
    workers: int = 3
    hosts: str | None = None
    standby: int = 0
    threads: int = 1
    backend: str = "oarlock"
    cache_tokens: int = 65536
    replicas: int = 1
    max_texts: int = 64
    max_wait_s: float = 10
    saved_tokens: int = 65536
    shadow: bool = False


class Replica:
    def __init__(self, settings: Settings, session: oarlock.Session) -> None:
        self.workers = Workers(session, settings.backend, model.pages_for(settings.cache_tokens))
        self.batch = Batch(self.workers, settings.max_texts)


Pushed = tuple[Checkpoint, oarlock.Ref]


def push(replica: Replica, checkpoint: Checkpoint) -> Pushed:
    """The slow part of an update, which runs beside the texts."""
    try:
        return checkpoint, replica.workers.push(checkpoint)
    except (OSError, ValueError) as error:
        if "replace()" not in str(error):
            raise
        # No host keeps the pinned weights, and their files have changed. An operator cannot call `replace`.
        raise oarlock.Refused(f"{checkpoint.name} has changed: send SIGHUP to serve what it has") from error


def swap(replica: Replica, pushed: Pushed) -> None:
    """The part that runs between texts."""
    workers, is_first = replica.workers, not replica.workers.checkpoint
    workers.swap(*pushed)
    if is_first:
        log.info("Worker processes: %s", " ".join(str(member.pid) for member in workers.session.members))


@contextmanager
def supervise(checkpoint: Checkpoint, settings: Settings) -> Iterator[oarlock.Supervisor[Replica]]:
    """Blocks until the replicas are ready, or at least one. Raises `BadInput` or `OarlockError`."""
    checkpoint.check_workers(settings.workers)
    has_started, has_failed = False, threading.Event()

    def on_failure(error: oarlock.OarlockError) -> None:
        if not has_started:  # More likely a wrong address than a passing fault, so it is not retried.
            raise error
        has_failed.set()
        log.warning("Restarting, because %s", error)

    with (
        open_hosts(settings.workers, settings.hosts, settings.replicas + settings.standby) as hosts,
        oarlock.Supervisor(
            partial(Replica, settings),
            settings.workers,
            replicas=settings.replicas,
            standby=settings.standby,
            shadow=settings.shadow,
            patience_s=PATIENCE_S,
            retire_timeout_s=PATIENCE_S,
            on_failure=on_failure,
            name="chat",
            hosts=hosts,
            py_modules=[model],
            preload=["torch", model.__name__],
            env={"OMP_NUM_THREADS": str(settings.threads)},
        ) as supervisor,
    ):
        supervisor.update(swap, checkpoint, prepare=push, key="weights")
        has_started, overdue = True, time.monotonic() + OTHER_REPLICAS_S
        while supervisor.serving < settings.replicas and time.monotonic() < overdue:
            if has_failed.wait(0.05):
                break
        yield supervisor
