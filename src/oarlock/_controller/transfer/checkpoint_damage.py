"""Refuses a checkpoint whose download is damaged. The format has no checksums of its own.

A digest that came with a file decides. Without one, the file is judged by signs of an unfinished download.
"""

from __future__ import annotations

import contextlib
import hashlib
from collections import deque
from collections.abc import Mapping
from pathlib import Path

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.checkpoint_holes import describe_hole
from oarlock._controller.transfer.download_records import digests_of, unfinished_download
from oarlock._controller.transfer.file_reads import Read

_THREADS, _READ_BYTES = 8, 1 << 20


class _Abandoned(Exception):
    """Nobody waits for the check any longer."""


def refuse_damage(wanted: Mapping[str, Mapping[str, TensorSlice]], read: Read) -> None:
    """`wanted` has the tensors that will be loaded, by file. Raises `ValueError` or `OSError`."""
    check = _Check(wanted)
    try:
        read(check.run, min(len(wanted), _THREADS) or 1)
    finally:
        check.is_abandoned = True


class _Check:
    def __init__(self, wanted: Mapping[str, Mapping[str, TensorSlice]]) -> None:
        self._wanted, self._remaining, self.is_abandoned = wanted, deque(wanted), False

    def run(self) -> None:
        """Several threads may call it at once."""
        while not self.is_abandoned:
            try:
                path = self._remaining.popleft()
            except IndexError:
                return
            with contextlib.suppress(_Abandoned):
                self._check(path)

    def _check(self, path: str) -> None:
        digests = digests_of(Path(path))
        if binding := next((each for each in digests if each.is_binding), None):
            damage = f"has holes or other damage, since its SHA-256 is not the one in {binding.source}"
        elif marker := unfinished_download(Path(path)):
            damage = f"may have holes, since {marker}"
        else:
            damage = describe_hole(path, self._wanted[path], self._stop_if_abandoned)
        if damage and not (digests and self._sha256(path) in {each.sha256 for each in digests}):
            raise ValueError(
                f"{path} {damage}: download it again. If you know that it is right, "
                f"put the output of `sha256sum` for it in {path}.sha256"
            )

    def _stop_if_abandoned(self) -> None:
        if self.is_abandoned:
            raise _Abandoned

    def _sha256(self, path: str) -> str:
        digest, piece = hashlib.sha256(), memoryview(bytearray(_READ_BYTES))
        with open(path, "rb", buffering=0) as file:
            while count := file.readinto(piece):
                self._stop_if_abandoned()
                digest.update(piece[:count])
        return digest.hexdigest()
