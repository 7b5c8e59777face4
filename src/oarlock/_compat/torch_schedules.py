"""What a schedule of `torch.distributed.pipelining` keeps between its microbatches."""

from __future__ import annotations

import functools
from typing import Any

SCHEDULES_MODULE = "torch.distributed.pipelining.schedules"


def forget_failed_steps(schedules: Any) -> None:
    """Torch expects no step after a failed one, and would train the next on the failed one's losses."""
    for name in "PipelineScheduleSingle", "PipelineScheduleMulti":
        if cls := getattr(schedules, name, None):
            cls.step = _forgetting(cls.step)


def _forgetting(step: Any) -> Any:
    @functools.wraps(step)
    def call(self: Any, *args: Any, **named: Any) -> Any:
        try:
            return step(self, *args, **named)
        except BaseException:
            for name in "_internal_losses", "fwd_recv_ops", "bwd_recv_ops":
                getattr(self, name, []).clear()
            raise

    return call
