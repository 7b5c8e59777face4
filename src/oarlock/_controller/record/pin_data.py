"""A pin as data. With its plans, a later program reads no file while hosts have the shards.

Python's own JSON is used, since a path need not be UTF-8, and a model's settings may hold infinities.
"""

from __future__ import annotations

import base64
import dataclasses
import json
import os
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from oarlock._codec.tensor_slices import FileVersion, TensorSlice
from oarlock._controller.record.format import StoredPin
from oarlock._controller.transfer.checkpoint_config import Config
from oarlock._controller.transfer.checkpoint_rules import Split
from oarlock._controller.transfer.pins import Files, Pin
from oarlock._controller.transfer.safetensors_headers import StoredTensor
from oarlock._controller.transfer.shard_names import CheckpointShare
from oarlock._protocol.shard_cache import DIGEST_BYTES


def _text(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _tuples(value: Any) -> Any:
    return tuple(map(_tuples, value)) if isinstance(value, list) else value


def _version(version: FileVersion) -> list[int]:
    return [version.inode, version.size_bytes, version.modified_ns]


class _Writer:
    """Most slices and splits occur many times, and are stored once."""

    def __init__(self) -> None:
        self.wholes: dict[tuple[object, ...], int] = {}
        self.cuts: dict[tuple[object, ...], int] = {}
        self.splits: dict[Split, int] = {}

    def slice(self, part: TensorSlice) -> tuple[int, int]:
        whole = part.encoded_path, part.offset, part.stored_dtype, part.stored_shape
        cut = part.dtype, part.axis, part.ranges
        return self.wholes.setdefault(whole, len(self.wholes)), self.cuts.setdefault(cut, len(self.cuts))

    def files(self, files: Files) -> list[object]:
        tensors = {name: [*self.slice(whole), _version(at)] for name, (whole, at) in files.tensors.items()}
        return [files.by_tensor, files.resolved, files.config, tensors]

    def division(self, division: Any) -> list[object]:
        return [
            (each[0], self.splits.setdefault(each[1], len(self.splits))) if isinstance(each, tuple) else each
            for each in division
        ]

    def share(self, share: CheckpointShare) -> dict[str, object]:
        return {
            "slices": {name: self.slice(part) for name, part in share.resolved_slices.items()},
            "versions": {path: _version(each) for path, each in share.versions.items()},
            "links": {os.fsdecode(real): os.fsdecode(link) for link, real in share.links.items()},
            "size_bytes": share.size_bytes,
            "digests": _text(b"".join(share.digests)),
            "whole": _text(share._whole),
        }


def stored(pin: Pin, hosts: Iterable[str]) -> StoredPin:
    writer = _Writer()
    data = {
        "files": {str(path): writer.files(files) for path, files in pin.files.items()},
        "loads": sorted((str(path), shards) for path, shards in pin.loads),
        "plans": [
            (str(path), writer.division(division), [(writer.share(share), ranks) for share, ranks in plan])
            for (path, division), plan in pin.plans.items()
        ],
        "saves": sorted(pin.saves),
        "wholes": [(os.fsdecode(path), *rest) for path, *rest in writer.wholes if isinstance(path, bytes)],
        "cuts": [*writer.cuts],
        "splits": [*map(dataclasses.asdict, writer.splits)],
    }
    shards = sorted({name for _, each in pin.loads for name, _ in each})
    return StoredPin((*shards,), (*hosts,), zlib.compress(json.dumps(data).encode()))


def pin_of(stored: StoredPin) -> Pin:
    data = json.loads(zlib.decompress(stored.data))
    wholes: list[Any] = [(os.fsencode(path), *_tuples(rest)) for path, *rest in data["wholes"]]
    cuts, splits = _tuples(data["cuts"]), [Split(**each) for each in data["splits"]]

    def part(whole: int, cut: int) -> TensorSlice:
        return TensorSlice(*wholes[whole], *cuts[cut])

    def share_of(fields: dict[str, Any]) -> CheckpointShare:
        versions = {path: FileVersion(*each) for path, each in fields["versions"].items()}
        slices = {name: part(*each) for name, each in fields["slices"].items()}
        share, digests = (
            CheckpointShare(slices, versions, fields["links"]),
            base64.b64decode(fields["digests"]),
        )
        share.take_name([digests[at : at + DIGEST_BYTES] for at in range(0, len(digests), DIGEST_BYTES)])
        share._whole = base64.b64decode(fields["whole"])
        return share

    pin = Pin(loads={(Path(path), _tuples(shards)) for path, shards in data["loads"]}, saves={*data["saves"]})
    for path, (by_tensor, resolved, config, tensors) in data["files"].items():
        found = {name: StoredTensor(part(*each[:2]), FileVersion(*each[2])) for name, each in tensors.items()}
        pin.files[Path(path)] = Files(by_tensor, resolved, Config(*config), found)
    for path, choices, shares in data["plans"]:
        division = tuple((each[0], splits[each[1]]) if isinstance(each, list) else each for each in choices)
        plan = [(share_of(fields), ranks) for fields, ranks in shares]
        # Another release may lay a shard out otherwise. The load is then made anew, and compared.
        if [share.size_bytes for share, _ in plan] == [fields["size_bytes"] for fields, _ in shares]:
            pin.plans[Path(path), division] = plan
    return pin
