"""Names the shares of a large checkpoint, and checks it for damage, while its bytes are already on their way.

Workers whose hosts have the controller's very files read and hash their own shares, all at once. The
controller hashes the rest, and meanwhile sends them to the hosts that have no files. A shard that some host
seems to keep already is only hashed. Whatever arrives early stays nameless, and unseen, until all has passed.
"""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from functools import partial

from oarlock._codec.tensor_slices import FileVersion, maker
from oarlock._controller.transfer.courier import Courier, Means
from oarlock._controller.transfer.crowds import Member
from oarlock._controller.transfer.holders import HolderSearch
from oarlock._controller.transfer.jobs import Batch
from oarlock._controller.transfer.routes import Target, Value
from oarlock._controller.transfer.shard_names import CheckpointShare
from oarlock._io.byte_stream import SLICE_S
from oarlock._os.file_marks import open_marked
from oarlock._os.threads import start_thread
from oarlock._protocol.shard_cache import sketch_bounds, sketch_of
from oarlock._protocol.transfer import FromSameFiles, MarkedFile
from oarlock.errors import ResourceExhausted

Join = Callable[[Value, str], Member | None]
_MOST_FILES = 512
"""Each takes a descriptor."""


class FirstLoad:
    def __init__(self, means: Means, courier: Courier, shares: dict[Value, CheckpointShare]) -> None:
        self._means, self._courier, self._shares = means, courier, shares
        self._read = partial(means.file_reads.run, courier.jobs.check)
        self._damage = next(iter(shares.values())).damage
        self._is_hashed, self._unfinished = threading.Event(), 0
        node_of = means.generation.spec.node_of
        self.targets = [Target(each, each.ranks[0], node_of(each.ranks[0]).address) for each in shares]
        """One for each share, which may have got some of it."""

    def survey(self, holders: HolderSearch, join: Join) -> None:
        """Fills in the digests that workers can give."""
        if self._damage:
            self._damage.read = self._read
        kept, scans = self._seeming_kept(holders, join), self._damage.scans() if self._damage else []
        assigned = {target: scans[at :: len(self.targets)] for at, target in enumerate(self.targets)}
        for target in self.targets:
            target.is_early = target.value not in kept
        with self._marked() as files:

            def source(target: Target) -> FromSameFiles:
                share = self._shares[target.value]
                paths = {each.encoded_path for each in share.resolved_slices.values()}
                paths |= {scan.encoded_path for scan in assigned[target]}
                own = [files[path] for path in paths if path in files]
                marked = own if len(own) == len(paths) else []
                return FromSameFiles(
                    share.slices, share.links, marked, assigned[target], maker(), target.is_early
                )

            self._courier.fetch_on_host(self.targets, source)
        for target in self.targets:
            for index, digest in target.surveyed.digests.items():
                target.value.digests[index] = digest
            if self._damage:
                self._damage.findings.update(target.surveyed.findings)

    def _seeming_kept(self, holders: HolderSearch, join: Join) -> set[Value]:
        """Or being loaded by another session already."""
        if not (values := [value for value in self._shares if value.shard.keep]):
            return set()

        def sketch(value: Value) -> str:
            size_bytes = value.shard.size_bytes
            return sketch_of(size_bytes, self._shares[value].read(*sketch_bounds(size_bytes)))

        sketches = {value: self._read(partial(sketch, value)) for value in values}
        crowded = {v for v in values if (member := join(v, sketches[v])) and member.pushes > 1}
        size_bytes, jobs = sum(value.shard.size_bytes for value in values), self._courier.jobs
        found = holders.find([*sketches.values()], size_bytes, jobs.check, jobs.search, lambda _: True)
        return crowded | {value for value in values if found.get(sketches[value])}

    @contextlib.contextmanager
    def _marked(self) -> Iterator[dict[bytes, MarkedFile]]:
        """With no marks, the controller reads the files itself."""
        versions, fds = next(iter(self._shares.values())).versions, list[int]()

        def mark() -> dict[bytes, MarkedFile]:
            files = {}
            with contextlib.suppress(OSError):
                for path, version in versions.items() if len(versions) <= _MOST_FILES else ():
                    fd, mark = open_marked(path)
                    fds.append(fd)
                    if FileVersion.of(os.fstat(fd)) == version:
                        files[os.fsencode(path)] = MarkedFile(os.fsencode(path), version, mark)
            if is_over:
                close()
            return files

        def close() -> None:
            with contextlib.suppress(IndexError):
                while True:
                    os.close(fds.pop())

        is_over = False
        try:
            yield self._read(mark)
        finally:
            is_over = True
            try:
                start_thread("oarlock-read", close)  # A file server may have stalled.
            except ResourceExhausted:
                close()

    def hash_rest(self, hashing: Batch) -> None:
        """Also judges the files. Sends go on until both are done."""
        jobs, counting = [*hashing.jobs], threading.Lock()
        check = [self._damage.require] if self._damage else []
        self._unfinished = len(jobs) + len(check)

        def counted(job: Callable[[], object]) -> None:
            job()
            with counting:
                self._unfinished -= 1
                if not self._unfinished:
                    self._is_hashed.set()

        early = [each for each in self.targets if each.is_early and not each.surveyed.has_files]
        self._courier.jobs.run(
            hashing._replace(jobs=[partial(counted, job) for job in jobs]),
            Batch([partial(counted, job) for job in check], 1),
            self._courier.early_batch(early if self._unfinished else [], self._await_digest),
        )

    def _await_digest(self, target: Target, chunk: int) -> bool:
        """Returns False once it is time to plan with the shards' names."""
        while not (self._is_hashed.is_set() or target.value.digests[chunk]):
            self._is_hashed.wait(SLICE_S / 4)
            self._courier.jobs.check()
        return not self._is_hashed.is_set()
