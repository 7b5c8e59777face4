"""Names the shares of a large checkpoint, and checks it for damage, while its bytes are already on their way.

Workers whose hosts have the controller's very files read and hash their own shares, all at once. The
controller sends the rest to the hosts that have no files, and hashes each chunk as it does. It hashes ahead
only if a name is wanted sooner: to pass a shard on to other hosts, or because one seems to keep it already.
Whatever arrives early stays nameless, and unseen, until all has passed.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from functools import cache, partial

from oarlock._codec.tensor_slices import FileVersion, maker
from oarlock._controller.transfer.courier import Courier, Means
from oarlock._controller.transfer.crowds import Member
from oarlock._controller.transfer.holders import HolderSearch
from oarlock._controller.transfer.jobs import Batch, Job
from oarlock._controller.transfer.routes import Send, Target, Value
from oarlock._controller.transfer.sender import Exchange
from oarlock._controller.transfer.shard_names import CheckpointShare
from oarlock._io.byte_stream import SLICE_S
from oarlock._os.cpu_limits import available_memory_bytes
from oarlock._os.file_marks import open_marked
from oarlock._os.threads import start_thread
from oarlock._protocol.shard_cache import sketch_bounds, sketch_of
from oarlock._protocol.transfer import FromSameFiles, MarkedFile
from oarlock.errors import ResourceExhausted

Join = Callable[[Value, str], Member | None]
_MOST_FILES = 512
"""Each takes a descriptor."""
_LEAD_SHARE = 4
"""Scans may be ahead by one byte in so many of the available memory."""


class FirstLoad:
    def __init__(self, means: Means, courier: Courier, shares: dict[Value, CheckpointShare]) -> None:
        self._means, self._courier, self._shares = means, courier, shares
        self._read = partial(means.file_reads.run, courier.jobs.check)
        self._damage = next(iter(shares.values())).damage
        self._members: list[Member] = []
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
        members = {value: member for value in values if (member := join(value, sketches[value]))}
        self._members, crowded = [*members.values()], {v for v, each in members.items() if each.pushes > 1}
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

        def hash_if_needed(job: Job) -> None:
            while unsent and not self._is_awaited():
                time.sleep(SLICE_S)
                self._courier.jobs.check()
            if unsent or not is_hashed():
                job()

        early = [each for each in self.targets if each.is_early and not each.surveyed.has_files]
        unhashed = [each for each in self.targets if not all(each.value.digests)]
        is_hashed = cache(lambda: all(all(each.value.digests) for each in unhashed))
        unsent, unfinished, sends = (
            list[Job](),
            list[Job](),
            [Send([each], {*each.missing}) for each in early],
        )
        sending = _counted(self._courier.batch_of(sends, may_send=lambda: bool(unfinished)), unsent)
        do_senders_hash = all(each in early and self._is_for_one_host(each.value) for each in unhashed)
        if do_senders_hash:
            hashing = hashing._replace(jobs=[partial(hash_if_needed, job) for job in hashing.jobs])
        hashing, counts = _counted(hashing, unfinished), (len(unsent), len(unfinished))

        def share_read() -> float:
            share_sent = do_senders_hash * (1 - len(unsent) / (counts[0] or 1))
            return max(share_sent, 1 - (len(unfinished) - 1) / (counts[1] or 1))

        checking = _counted(Batch([partial(self._judge, share_read)], 1), unfinished)
        self._courier.jobs.run(
            *(sending, hashing, checking) if do_senders_hash else (hashing, checking, sending)
        )

    def _is_awaited(self) -> bool:
        return next(iter(self._shares.values())).is_awaited() or any(m.has_had_company for m in self._members)

    def _is_for_one_host(self, value: Value) -> bool:
        return len({self._means.generation.spec.node_of(rank).address for rank in value.ranks}) == 1

    def _judge(self, share_read: Callable[[], float]) -> None:
        """The scans stay so near to the hashing that the page cache can serve both from one read."""
        if self._damage:
            self._damage.require(share_read, available_memory_bytes() // _LEAD_SHARE)


def _counted(batch: Batch, left: list[Job]) -> Batch:
    """Adds an item to `left` for each job, until that has returned."""

    def run(job: Job) -> Exchange | None:
        exchange = job()
        left.pop()
        return exchange

    left += (jobs := [*batch.jobs])
    return batch._replace(jobs=[partial(run, job) for job in jobs])
