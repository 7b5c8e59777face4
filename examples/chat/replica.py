"""The model on the workers of one session, and the supervisor that keeps such a replica ready.

- A restart moves no weights, since the hosts keep the shards. Each host imports PyTorch only once for it.
- Other hosts need only Oarlock and PyTorch. The model's code travels with the commands.
"""

import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import torch.distributed as dist

import oarlock

from ..hosting import open_hosts
from . import model
from .checkpoint import Checkpoint
from .model import Row, Sampling, Shard, pages_for

LOAD_TIMEOUT_S = 600
PATIENCE_S = 600
log = logging.getLogger("chat")


@dataclass(frozen=True)
class Settings:
    workers: int = 3
    hosts: str | None = None
    standby: int = 0
    threads: int = 1
    backend: str = "oarlock"
    cache_tokens: int = 65536


class Replica:
    """Blocks until the model is loaded on every worker of `session`."""

    def __init__(self, session: oarlock.Session, checkpoint: Checkpoint, settings: Settings) -> None:
        self.session, self._prefill_stream = session, session.stream()
        with session.busy(LOAD_TIMEOUT_S):
            session.send(dist.init_process_group, settings.backend)
            weights = session.load_checkpoint(checkpoint.folder, checkpoint.rule, dtype="float32", keep=True)
            checkpoint.check_unchanged()
            self._shard = session.call(Shard, checkpoint.shape, weights, pages_for(settings.cache_tokens))
            # The first step is slow. It should not be a user's, least of all on a standby.
            self._prefill_stream.send(Shard.prefill, self._shard, [Row([0, 0], 0, [0], Sampling())])
        session.sync()

    async def prefill(self, rows: Sequence[Row]) -> list[int]:
        ref = await self._prefill_stream.aio.call(Shard.prefill, self._shard, rows)
        return await ref.aio.get(0)

    async def decode(self, rows: Sequence[Row]) -> list[int]:
        ref = await self.session.aio.call(Shard.decode, self._shard, rows)
        return await ref.aio.get(0)


@contextmanager
def supervise(checkpoint: Checkpoint, settings: Settings) -> Iterator[oarlock.Supervisor[Replica]]:
    """Blocks until the first replica is ready. Raises `BadInput` or `OarlockError`."""
    checkpoint.check_workers(settings.workers)
    has_started = False

    def set_up(session: oarlock.Session) -> Replica:
        replica = Replica(session, checkpoint, settings)
        log.info("Worker processes: %s", " ".join(str(member.pid) for member in session.members))
        return replica

    def on_failure(error: oarlock.OarlockError) -> None:
        if not has_started:  # More likely a wrong address than a passing fault, so it is not retried.
            raise error
        log.warning("Restarting, because %s", error)

    with (
        open_hosts(settings.workers, settings.hosts, 1 + settings.standby) as hosts,
        oarlock.Supervisor(
            set_up,
            settings.workers,
            standby=settings.standby,
            patience_s=PATIENCE_S,
            on_failure=on_failure,
            name="chat",
            hosts=hosts,
            py_modules=[model],
            preload=["torch", model.__name__],
            env={"OMP_NUM_THREADS": str(settings.threads)},
        ) as supervisor,
    ):
        supervisor.current()
        has_started = True
        yield supervisor
