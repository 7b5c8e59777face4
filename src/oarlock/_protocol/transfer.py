"""The one request by which large values reach a worker: "fetch these chunks from that source".

A transfer connection carries one `ShardRequest` at a time. The worker answers with `Arrived` messages, of
which the last is `final`. It reports a chunk only once that is in place and verified, and the controller then
chooses another source for the rest. While a worker reads from hosts, it may be sent the addresses of more.
"""

from __future__ import annotations

import math

from msgspec import Struct

from oarlock._codec.file_scans import Finding, Scan
from oarlock._codec.tensor_slices import FileVersion, TensorSlice
from oarlock._io.frames import decoder_for

ROUTE = "transfer"
CHECKSUM_BYTES = 4
MAX_MESSAGE_BYTES = 256 << 20
"""Enough for the slices of a million tensors."""


class Shard(Struct, array_like=True):
    """What a worker is to hold for the command that names `transfer`."""

    transfer: int
    size_bytes: int
    name: str = ""
    """A hash of its chunks' digests. Empty until that is known, or if the controller is the only source."""
    shared: bool = False
    """It arrives in the host's cache, where the host's other workers and other hosts can find it."""
    keep: bool = False
    """It stays there afterwards."""
    lasts: bool = False
    """If it is large, the cache also offers it for as long as the worker has it, which costs no memory."""


class FromCache(Struct, tag=True):
    """The worker's own host, which has all of a shard or none."""

    only_looks: bool = False
    """The answer then says whether it seems to have it, which takes no checking."""


class FromFiles(Struct, tag=True):
    """The host's own copy of a checkpoint. The shard is the canonical serialization of these arrays."""

    slices: dict[str, TensorSlice]


class MarkedFile(Struct, array_like=True):
    encoded_path: bytes
    version: FileVersion
    mark: int


class FromSameFiles(Struct, tag=True):
    """The controller's own files, if the host has those. The worker then gives the shard's digests."""

    slices: dict[str, TensorSlice]
    links: dict[bytes, bytes]
    """Where the slices' paths led, for the controller."""
    files: list[MarkedFile]
    """None if they could not all be marked."""
    scans: list[Scan]
    maker: str
    stores: bool
    """Otherwise it only hashes."""


class Surveyed(Struct, array_like=True):
    has_files: bool = False
    """Be they the controller's, or copies."""
    digests: dict[int, bytes] = {}
    findings: list[tuple[Scan, Finding]] = []


class FromHosts(Struct, tag=True):
    """Agents of hosts that have the shard or are receiving it. Each chunk comes from whichever is first."""

    addresses: list[str]
    limit_s: float = math.inf
    """The worker then stops, and reports what it has."""
    keeps_connections: bool = False
    """More shards are likely to follow from the same hosts."""
    patience_s: float = 0
    """If set, a host that takes longer over a chunk counts as busy, and none fails for being slow."""
    hurry_s: float = math.inf
    """If no chunk has come by then, a host fails unless it is sending one with hardly a pause."""


class FromController(Struct, tag=True):
    """The chunks, which must be consecutive, follow the request. Then comes a frame with their checksum.

    Where the request has an empty digest, that comes just after its chunk.
    """

    cores: list[int] = []
    """Both ends run on these meanwhile, if any."""


Source = FromCache | FromFiles | FromSameFiles | FromHosts | FromController


class ShardRequest(Struct, array_like=True):
    shard: Shard
    source: Source
    chunks: list[int]
    digests: list[bytes]
    """One for each of `chunks`, if the shard has a name or will get one."""
    threads: int = 1
    """For each host, if there are several."""
    gives_way: bool = False
    """Whether the worker pauses between chunks for its steps."""
    call_stream: int | None = None
    """If the shard is a call's arguments, that call's stream."""


class Arrived(Struct, array_like=True):
    """With no chunks, it only says that the worker is still at it."""

    chunks: list[int]
    final: bool = False
    failed: list[str] = []
    """Hosts that could not be reached, fell silent or sent wrong bytes."""
    busy: list[str] = []
    """Hosts that had too many readers, and may be asked again."""
    exhausted: str = ""
    """If set, the worker has no room for the push and will hang up. It names the limit."""
    surveyed: Surveyed | None = None
    seems_cached: bool = False


SHARD_REQUEST, ARRIVED = decoder_for(ShardRequest | str), decoder_for(Arrived)
