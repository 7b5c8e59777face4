"""`load_checkpoint`: repeats a plan whose shards have names already, if there is one, or else makes one."""

from __future__ import annotations

import os
from typing import Any

from oarlock._controller.commands.queue import CommandQueue
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.refs import Ref
from oarlock._controller.commands.tickets import ticket
from oarlock._controller.exhaustion import naming_limits
from oarlock._controller.transfer.checkpoints import Rule, shares_of
from oarlock._controller.transfer.pins import Plan, loading
from oarlock._controller.transfer.push import Progress
from oarlock._controller.transfer.put_and_scatter import MIN_KEPT_BYTES, place
from oarlock.errors import OarlockError


def load_checkpoint(
    queue: CommandQueue,
    ranks: Ranks,
    order: list[int],
    path: str | os.PathLike[str],
    rule: Rule | None,
    dtype: Any,
    keep: bool | None,
    progress: Progress | None,
) -> Ref:
    with naming_limits():
        pusher, is_reporting = queue.streams.pusher, False

    def report(arrived_bytes: int, total_bytes: int) -> None:
        nonlocal is_reporting
        is_reporting = True
        assert progress
        progress(arrived_bytes, total_bytes)
        is_reporting = False

    def watch() -> None:
        pusher.generation.check()
        if (own := ticket.get()) and own.is_cancelled:
            own.check()

    def hold(plan: Plan) -> None:
        if load and keep:
            kept = ((share.name, owners) for share, owners in plan if share.size_bytes >= MIN_KEPT_BYTES)
            load.run.hold(pusher.generation, kept)

    with loading(path, pusher.generation) as load:
        keep = bool(load) if keep is None else keep
        if load:
            load.on_named = hold
            pusher.holders.expect(load.run.note_hosts(pusher.generation))
        may_repeat = True
        while True:
            with naming_limits():
                shares = shares_of(path, rule, order, dtype, pusher.read, load, watch if may_repeat else None)
            is_repeat = may_repeat and all(take().name for take, _ in shares)
            try:
                return place(queue, ranks, shares, keep, progress and report)
            except (OSError, ValueError) as error:
                if not is_repeat or is_reporting or isinstance(error, OarlockError):
                    raise
            may_repeat = False  # No host had some shard, and the files have changed. They may be a copy.
