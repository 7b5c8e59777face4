"""Reads a checkpoint in the controller's place, if this host has the very files that the controller has.

A copy will not do, however alike it looks: only the controller's bytes may give a shard its name.
"""

from __future__ import annotations

import contextlib
import os
import threading
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from oarlock._codec.file_scans import Finding, Scan
from oarlock._codec.tensor_slices import FileVersion, TensorSlice, maker
from oarlock._health.bulk_work import Piece
from oarlock._io.byte_stream import SLICE_S, Watch
from oarlock._os.file_marks import has_mark
from oarlock._os.pages import Pages
from oarlock._os.threads import start_thread
from oarlock._protocol.shard_cache import chunk_bounds
from oarlock._protocol.transfer import FromSameFiles, Surveyed
from oarlock._worker.download import STALL_TIMEOUT_S, Silence
from oarlock._worker.staging import Staged
from oarlock.errors import ChannelError, ResourceExhausted


class Unstored(Staged):
    """For a shard that is only hashed."""

    def __init__(self, size_bytes: int) -> None:
        super().__init__(Pages(size_bytes, huge=False).view())

    def writable(self, first: int, count: int = 1, watch: Watch = lambda: None) -> memoryview:
        start, stop = chunk_bounds(len(self.block), first, count)
        return np.empty(stop - start, np.uint8).data


class Survey:
    """It touches files only on threads that it can leave behind."""

    def __init__(self, source: FromSameFiles, threads: int, watch: Watch, piece: Piece) -> None:
        self._source, self._threads, self._watch, self._piece = source, threads, watch, piece
        self._is_over = self._has_moved = self._has_files = False
        self.versions: dict[str, FileVersion] = {}
        """Of the files that have proved to be the controller's, as this host sees them."""
        self._findings: dict[Scan, Finding] = {}

    def run(self) -> bool:
        """Returns whether all the files are the controller's, and if so first makes the scans."""
        try:
            self._run_all([self._look])
            if is_same := 0 < len(self.versions) == len(self._source.files) and self._source.maker == maker():
                self._run_all([partial(self._scan, scan) for scan in self._source.scans])
            return is_same
        finally:
            self._is_over = True

    def resolved_slices(self) -> dict[str, TensorSlice]:
        links, slices = self._source.links, self._source.slices.items()
        return {
            name: replace(p, encoded_path=links.get(p.encoded_path, p.encoded_path)) for name, p in slices
        }

    def result(self, digests: dict[int, bytes]) -> Surveyed:
        return Surveyed(self._has_files, digests, [*self._findings.copy().items()])

    def _look(self) -> None:
        self._has_files = all(
            map(os.path.isfile, {part.encoded_path for part in self._source.slices.values()})
        )
        for file in self._source.files:
            self._note_progress()
            version = FileVersion.of(os.stat(path := os.fsdecode(file.encoded_path)))
            if not (has_mark(path, file.mark) and version == file.version):
                return
            self.versions[path] = version

    def _scan(self, scan: Scan) -> None:
        with contextlib.ExitStack() as piece:

            def next_piece() -> None:
                piece.close()
                self._note_progress()
                piece.enter_context(self._piece())

            self._findings[scan] = scan.run(next_piece)

    def _note_progress(self) -> None:
        self._has_moved = True
        if self._is_over:
            raise ChannelError("the survey is over")

    def _run_all(self, jobs: Sequence[Callable[[], None]]) -> None:
        """Until one fails or all stall. The controller does what is left."""
        remaining, silence, running = deque(jobs), Silence(), list[threading.Thread]()

        def work() -> None:
            with contextlib.suppress(IndexError, OSError, ValueError, MemoryError, ChannelError):
                while True:
                    remaining.popleft()()

        with contextlib.suppress(ResourceExhausted):
            for _ in jobs[: self._threads]:
                running.append(start_thread("oarlock-fetch", work))
        for thread in running:
            while thread.is_alive():
                thread.join(SLICE_S)
                self._watch()
                has_moved, self._has_moved = self._has_moved, False
                if silence.lasted_s(has_moved) > STALL_TIMEOUT_S:
                    return
