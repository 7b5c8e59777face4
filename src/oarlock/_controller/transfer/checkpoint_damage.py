"""Refuses a checkpoint whose download is damaged. The format has no checksums of its own.

A digest that came with a file decides. Without one, the file is judged by signs of an unfinished download.
Either takes reading all of it, in scans, which workers that have the very same file may make.
"""

from __future__ import annotations

import contextlib
import math
import os
import time
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from oarlock._codec.file_scans import Finding, Scan, scans_for_zeros
from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.checkpoint_holes import describe_hole, span_of
from oarlock._controller.transfer.download_records import digests_of, unfinished_download
from oarlock._controller.transfer.file_reads import Read
from oarlock._os.limits import naming_limits

_T = TypeVar("_T")
_THREADS, _WAIT_S, _PATIENCE_S = 8, 0.1, 3.0


class _Abandoned(Exception):
    """Nobody waits for the check any longer."""


class DamageCheck:
    """For one thread at a time. Its methods raise `ValueError`, `OSError` or `ResourceExhausted`."""

    def __init__(self, wanted: Mapping[str, TensorSlice], links: Mapping[str, str], read: Read) -> None:
        """`wanted` has resolved paths, and `links` the given ones, beside which digests lie."""
        self._by_file = defaultdict[str, dict[str, TensorSlice]](dict)
        self._places, self._size_bytes = defaultdict[str, list[tuple[int, int]]](list), 0
        """By file, each tensor's offset, and the bytes of the wanted ones that come before it."""
        for name, whole in wanted.items():
            self._by_file[path := whole.path][name], (start, stop) = whole, span_of(whole)
            self._places[path].append((start, self._size_bytes))
            self._size_bytes += stop - start
        for places in self._places.values():
            places.sort()
        self._links = {real: link for real, link in links.items() if real in self._by_file and link != real}
        self.read, self._has_passed, self._is_abandoned = read, False, False
        self.findings: dict[Scan, Finding] = {}

    def scans(self) -> list[Scan]:
        """Those that it expects to need."""
        scans: list[Scan] = []
        self._for_each([*self._by_file], lambda real: scans.extend(self._scans_of(real)))
        return sorted(scans, key=lambda scan: (scan.encoded_path, scan.span or ()))

    def require(self, share_read: Callable[[], float] = lambda: 1, lead_bytes: int = 0) -> None:
        """Makes the scans that have no findings yet, and judges the files, unless they have passed.

        Scans stay within `lead_bytes` of another reader, who has read that share of the tensors, in order.
        """

        share, moved_s = 0.0, time.monotonic()

        def may_wait_for(scan: Scan) -> bool:
            nonlocal share, moved_s
            if share != (share := share_read()):
                moved_s = time.monotonic()
            # That reader may be waiting for this very thread, if the process can start no more.
            return (
                due[scan] > share * self._size_bytes + lead_bytes and time.monotonic() < moved_s + _PATIENCE_S
            )

        def find_when_due(scan: Scan) -> None:
            while scan not in self.findings and may_wait_for(scan):
                self._stop_if_abandoned()
                time.sleep(_WAIT_S)
            self._find(scan)
            (left := unmade[real := os.fsdecode(scan.encoded_path)]).remove(scan)
            if not left and unmade.pop(real, None) is not None:  # Now, while the file is in the cache.
                self._judge(real)

        while not self._has_passed:
            try:
                due = {scan: self._bytes_before(scan) for scan in self.scans()}
                unmade = {real: set[Scan]() for real in self._by_file}
                for scan in due:
                    unmade[os.fsdecode(scan.encoded_path)].add(scan)
                self._for_each(sorted(due, key=due.__getitem__), find_when_due)
                self._for_each([*unmade], self._judge)
                self._has_passed = not self._forget_moved_links()
            except (OSError, ValueError):
                if self._is_abandoned or not self._forget_moved_links():
                    raise

    def _bytes_before(self, scan: Scan) -> int:
        """Of the tensors that come before any that it reaches."""
        places, (start, stop) = self._places[os.fsdecode(scan.encoded_path)], scan.span or (0, math.inf)
        reached = places[max(bisect_left(places, (start,)) - 1, 0) : bisect_left(places, (stop,))]
        return min((before for _, before in reached), default=0)

    def _forget_moved_links(self) -> bool:
        links = self._links.items()
        if has_moved := bool(links) and self.read(lambda: any(os.path.realpath(b) != a for a, b in links)):
            self._links = {}
        return has_moved

    def _for_each(self, items: Sequence[_T], job: Callable[[_T], object]) -> None:
        remaining, errors = deque(items), list[Exception]()

        def work() -> None:
            with contextlib.suppress(_Abandoned):
                while not (errors or self._is_abandoned) and (item := _next(remaining)):
                    try:
                        job(item)
                    except (OSError, ValueError) as error:
                        errors.append(error)

        with naming_limits("the process that reads a checkpoint"):
            try:
                self.read(work, min(len(items), _THREADS) or 1)
            except BaseException:
                self._is_abandoned = True
                raise
            if errors or self._is_abandoned:
                raise errors[0] if errors else RuntimeError("the check of this load was given up")

    def _scans_of(self, real: str) -> list[Scan]:
        path = Path(self._links.get(real, real))
        if any(each.is_binding for each in digests_of(path)) or unfinished_download(path):
            return [Scan(os.fsencode(real))] if digests_of(path) else []
        edges = [edge for tensor in self._by_file[real].values() for edge in span_of(tensor)]
        return scans_for_zeros(real, min(edges), max(edges))

    def _find(self, scan: Scan) -> Finding:
        if scan not in self.findings:
            self.findings[scan] = scan.run(self._stop_if_abandoned)
        return self.findings[scan]

    def _judge(self, real: str) -> None:
        digests, sha256 = digests_of(path := Path(self._links.get(real, real))), Scan(os.fsencode(real))
        if binding := next((each for each in digests if each.is_binding), None):
            damage = f"has holes or other damage, since its SHA-256 is not the one in {binding.source}"
        elif marker := unfinished_download(path):
            damage = f"may have holes, since {marker}"
        else:
            found = map(self._find, self._scans_of(real))
            blocks = [run for each in found if isinstance(each, list) for run in each]
            damage = describe_hole(real, self._by_file[real], blocks)
        if damage and not (digests and self._find(sha256) in [each.sha256 for each in digests]):
            raise ValueError(
                f"{path} {damage}: download it again. If you know that it is right, "
                f"put the output of `sha256sum` for it in {path}.sha256"
            )

    def _stop_if_abandoned(self) -> None:
        if self._is_abandoned:
            raise _Abandoned


def _next(items: deque[_T]) -> _T | None:
    try:
        return items.popleft()
    except IndexError:
        return None
