"""Puts all traffic between vLLM's workers on Oarlock."""

from __future__ import annotations

from typing import Any

import torch
import torch.distributed as dist
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.distributed.device_communicators.shm_broadcast import MessageQueue
from vllm.platforms import current_platform

from oarlock._torch.registration import replace_gloo

# The compiler would make `dist.all_reduce` a copy and an asynchronous sum. It leaves this operator as it is.
_library = torch.library.Library("oarlock_vllm", "DEF")
_library.define("all_reduce(Tensor(a!) tensor) -> ()")
_library.impl("all_reduce", dist.all_reduce, "CPU")
_library.impl("all_reduce", lambda tensor: None, "Meta")


class Communicator(CpuCommunicator):  # type: ignore[misc]
    """With tensor parallelism alone, each group that has a communicator is the whole session."""

    def _all_group_ranks_share_shm_group_name(self) -> bool:
        return False

    def all_reduce(self, tensor: Any) -> Any:
        if torch.compiler.is_compiling():
            torch.ops.oarlock_vllm.all_reduce(tensor)
        else:
            dist.all_reduce(tensor)
        return tensor


def connect() -> None:
    replace_gloo(on_first_use=lambda: None)
    dist.init_process_group("oarlock")
    current_platform.get_device_communicator_cls = lambda: f"{__name__}.Communicator"
    # Between hosts this queue is a plain ZeroMQ socket. A group that has none broadcasts through torch.
    MessageQueue.create_from_process_group = lambda *args, **kwargs: None
