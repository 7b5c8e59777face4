"""What is fixed for a generation: its hosts, ranks and settings."""

from __future__ import annotations

from typing import Literal, TypeAlias

from msgspec import Struct

from oarlock.errors import Cause, StoreLost

Transport: TypeAlias = Literal["auto", "pipe", "tcp"]
RANK_VARIABLES = "RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE"


class Node(Struct, frozen=True):
    """A run of ranks under one relay. `host` is its name for people; peers dial `address`."""

    host: str
    address: str
    first: int
    count: int
    cores: int = 1
    """How many its agent may use, given its affinity and its quota."""
    machine: int = 0
    """The same for nodes whose agents run on the same cores, as simulated hosts do."""

    @property
    def ranks(self) -> range:
        return range(self.first, self.first + self.count)


class Spec(Struct):
    """All that is fixed for a generation. `store` is empty until the first node has started it."""

    generation: str
    nodes: list[Node]
    transport: Transport
    stall_timeout_s: float
    command_timeout_s: float
    store: str = ""
    direct: bool = False
    """The controller shares memory with the only node, and writes its command ring itself."""
    session_name: str = ""
    """What people call the session. It need not be unique."""
    family: str = ""
    """The same for a session and its shadows, which count as one when hosts divide their cores."""

    @property
    def size(self) -> int:
        return self.nodes[-1].ranks.stop

    def node_of(self, rank: int) -> Node:
        return next(node for node in self.nodes if rank in node.ranks)

    def sharing_cores(self, node: Node) -> list[int]:
        """The ranks that run on the same cores as those of `node`."""
        return [rank for each in self.nodes if each.machine == node.machine for rank in each.ranks]

    def name(self, rank: int) -> str:
        return f"rank {rank} on {self.node_of(rank).host}"

    def rank_variables(self, rank: int) -> dict[str, str]:
        """The environment variables by which libraries learn a worker's place, as `torchrun` sets them."""
        node = self.node_of(rank)
        values = rank, self.size, rank - node.first, node.count
        return dict(zip(RANK_VARIABLES, map(str, values), strict=True))

    def store_lost(self, how: str) -> Cause:
        host = self.nodes[0].host
        return Cause.of(StoreLost, f"the store on {host} {how}", host=host)


class Member(Struct, frozen=True):
    rank: int
    host: str
    pid: int
